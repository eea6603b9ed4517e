package io.curie.crdt;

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
    super(outcome.name(), null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.outcome = outcome;
    this.path = path;
  }

  /** Omits the path, which may be patient data, because a partition stores a write's error. */
  CurieException toException() {
    return new CurieException(
        ErrorCode.PRECONDITION_FAILED,
        "import is refused as " + outcome.name().toLowerCase(Locale.ROOT));
  }

  ImportPreview toPreview(byte @Nullable [] before) {
    return new ImportPreview(outcome, path, Response.Failure.of(toException()), before, null);
  }
}
