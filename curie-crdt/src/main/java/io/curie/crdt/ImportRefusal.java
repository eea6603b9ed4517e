package io.curie.crdt;

import static java.util.Objects.requireNonNull;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.ImportPreview;
import io.curie.protocol.ImportPreview.Outcome;
import io.curie.protocol.Response;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Ends the evaluation of an imported row that its mode does not allow. */
final class ImportRefusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Outcome outcome;
  private final transient @Nullable FieldPath path;

  ImportRefusal(Outcome outcome, @Nullable FieldPath path) {
    this(outcome, path, "import is refused as " + outcome.name().toLowerCase(Locale.ROOT));
  }

  private ImportRefusal(Outcome outcome, @Nullable FieldPath path, String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.outcome = outcome;
    this.path = path;
  }

  /** Has no outcome of its own, which released clients could not decode. */
  static ImportRefusal createForUndoneEdit(FieldPath path) {
    return new ImportRefusal(
        Outcome.FAILED,
        path,
        "an earlier import has written this edit of the export, and it was removed or replaced since");
  }

  /** Omits the path, which may be patient data, because a partition stores a write's error. */
  CurieException toException() {
    return new CurieException(ErrorCode.PRECONDITION_FAILED, requireNonNull(getMessage()));
  }

  ImportPreview toPreview(byte @Nullable [] before) {
    return new ImportPreview(outcome, path, Response.Failure.of(toException()), before, null);
  }
}
