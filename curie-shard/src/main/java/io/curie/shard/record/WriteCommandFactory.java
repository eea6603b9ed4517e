package io.curie.shard.record;

import io.curie.control.api.SiteDirectory;
import io.curie.crdt.ContextAuthenticator;
import io.curie.crdt.Mutation;
import io.curie.crdt.Mutation.Protection;
import io.curie.crdt.ReadContext;
import io.curie.crdt.RecordKey;
import io.curie.partition.state.WriteCommand;
import io.curie.partition.state.WriteId;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import io.curie.runtime.Environment;
import io.curie.shard.catalog.Catalog;
import org.jspecify.annotations.Nullable;

/**
 * Creates the command of a write, with all that its evaluation needs from the table's definition.
 */
record WriteCommandFactory(
    ContextAuthenticator contextAuthenticator, SiteDirectory directory, Environment environment) {
  /**
   * Returns the command of {@code operation}.
   *
   * @throws CurieException if its context is not authentic, or a value lacks its field's type
   */
  WriteCommand createCommand(
      Catalog.Table table, RecordKey key, Request.RecordWrite operation, WriteId id) {
    return switch (operation) {
      case Request.UpdateRecord request -> {
        Update update =
            table.fieldTypes().isEmpty()
                ? request.update()
                : new TypeChecker(table.fieldTypes()).checkUpdate(request.update());
        CurieException refusal =
            update.keep() && update.require() != Requirement.ABSENT ? findKeepRefusal() : null;
        if (refusal != null) {
          throw refusal;
        }
        Protection protection = chooseProtection(table, update);
        boolean comparesValues =
            update.context() != null
                && update.edits().stream()
                    .anyMatch(
                        edit -> Mutation.isAssignment(edit) || edit instanceof FieldEdit.Discard);
        ReadContext context = parseContext(key, update.context(), update.require(), comparesValues);
        yield new WriteCommand(
            key, Mutation.of(update, protection, chooseRules(protection)), context, id);
      }
      case Request.DeleteRecord delete -> {
        boolean isProtected = table.requiresContext() && !delete.overwrite();
        var mutation =
            new Mutation.Delete(
                delete.require(), isProtected ? Protection.VALUES : Protection.NONE);
        ReadContext context =
            parseContext(key, delete.context(), delete.require(), /* comparesValues= */ false);
        yield new WriteCommand(key, mutation, context, id);
      }
      case Request.ImportRecord request ->
          new WriteCommand(key, createImport(table, request), parseContext(key, request), id);
      case Request.EraseRecord _ -> new WriteCommand(key, Mutation.ERASE, null, id);
    };
  }

  Mutation.Import createImport(Catalog.Table table, Request.ImportRecord request) {
    new TypeChecker(table.fieldTypes()).checkImport(request.row());
    return new Mutation.Import(
        request.row(),
        table.requiresContext() ? Protection.TYPES : Protection.NONE,
        findKeepRefusal(),
        chooseRules(Protection.TYPES));
  }

  /** A restore replays times that its source has already ordered. */
  private Mutation.Rules chooseRules(Protection protection) {
    return protection != Protection.RESTORE && environment.isClusterAtLeast(FormatVersion.V6)
        ? Mutation.Rules.VERSION_6
        : Mutation.Rules.VERSION_5;
  }

  /** A keep would hide a delete that this site lacks, if the others have pruned its tombstone. */
  private @Nullable CurieException findKeepRefusal() {
    return directory.getLayout().mayLackDeletes()
        ? new CurieException(
            ErrorCode.PRECONDITION_FAILED,
            "keep=true, but this site was restored from a backup and may lack a later delete; repeat it once the site has caught up with every site that is not retired")
        : null;
  }

  /** Saving a form and resolving a conflict follow the same rules in every table. */
  private static Protection chooseProtection(Catalog.Table table, Update update) {
    if (update.isRestore()) {
      return Protection.RESTORE;
    }
    if (table.requiresContext()) {
      return update.overwrite() ? Protection.TYPES : Protection.VALUES;
    }
    for (FieldEdit edit : update.edits()) {
      if (edit instanceof FieldEdit.FormInput || edit instanceof FieldEdit.Discard) {
        return Protection.TYPES;
      }
    }
    boolean replacesNothing =
        update.edits().isEmpty() || FieldEdit.Put.areAllConcurrent(update.edits());
    return update.keep() && replacesNothing ? Protection.TYPES : Protection.NONE;
  }

  @Nullable ReadContext parseContext(RecordKey key, Request.ImportRecord request) {
    return parseContext(key, request.context(), Requirement.NONE, /* comparesValues= */ true);
  }

  private @Nullable ReadContext parseContext(
      RecordKey key, byte @Nullable [] token, Requirement requirement, boolean comparesValues) {
    if (token == null) {
      return null;
    }
    if (requirement == Requirement.UNCHANGED && ContextAuthenticator.isEntityTag(token)) {
      return ContextAuthenticator.parseEntityTag(key, token);
    }
    ReadContext context = contextAuthenticator.verify(key, token);
    return comparesValues ? context : context.withoutValues();
  }
}
