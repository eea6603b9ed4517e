package io.curie.server.http;

import static io.netty.handler.codec.http.HttpHeaderNames.IF_MATCH;
import static io.netty.handler.codec.http.HttpHeaderNames.IF_NONE_MATCH;

import com.google.common.io.BaseEncoding;
import io.curie.crdt.ContextAuthenticator;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordData;
import io.curie.protocol.Requirement;
import io.curie.server.json.JsonValues;
import io.curie.server.json.WriteCondition;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Translates {@code If-Match} and {@code If-None-Match} into the {@code require} of a write. */
record ConditionalHeaders(HttpHeaders headers) {
  /** A compressing proxy marks a tag as weak, but it still names one exact state of the record. */
  private static final Pattern ENTITY_TAG = Pattern.compile("(?:W/)?\"?([\\w-]{11,})\"?");

  static String formatEntityTag(RecordData record, @Nullable List<FieldPath> fields) {
    return '"'
        + JsonValues.formatOpaque(ContextAuthenticator.getEntityTag(record.context(), fields))
        + '"';
  }

  /** Refuses the headers for a write that cannot honor them. */
  void checkAbsent() {
    if (headers.contains(IF_MATCH) || headers.contains(IF_NONE_MATCH)) {
      throw CurieException.invalidRequest(
          "If-Match and If-None-Match apply only to the update or delete of one record");
    }
  }

  WriteCondition applyTo(WriteCondition condition) {
    return applyIfMatch(applyIfNoneMatch(condition));
  }

  private WriteCondition applyIfNoneMatch(WriteCondition condition) {
    if (!headers.contains(IF_NONE_MATCH)) {
      return condition;
    }
    if (!String.join(",", headers.getAll(IF_NONE_MATCH)).equals("*")) {
      throw CurieException.invalidRequest("If-None-Match of a write must be *");
    }
    return new WriteCondition(
        condition.context(), addRequirement(condition, Requirement.ABSENT), condition.overwrite());
  }

  private WriteCondition applyIfMatch(WriteCondition condition) {
    if (!headers.contains(IF_MATCH)) {
      return condition;
    }
    String value = String.join(",", headers.getAll(IF_MATCH));
    if (value.equals("*")) {
      return new WriteCondition(
          condition.context(),
          addRequirement(condition, Requirement.EXISTS),
          condition.context() == null);
    }
    if (value.contains(",")) {
      throw CurieException.invalidRequest("If-Match must have one ETag");
    }
    Matcher matcher = ENTITY_TAG.matcher(value);
    boolean isBase64 = matcher.matches() && BaseEncoding.base64Url().canDecode(matcher.group(1));
    byte[] entityTag = isBase64 ? JsonValues.parseOpaque("If-Match", matcher.group(1)) : null;
    if (entityTag == null || !ContextAuthenticator.isEntityTag(entityTag)) {
      throw new CurieException(ErrorCode.PRECONDITION_FAILED, "If-Match is not the record's ETag");
    }
    byte[] context = condition.context();
    if (context != null
        && !Arrays.equals(
            ContextAuthenticator.getStateTag(entityTag),
            ContextAuthenticator.getStateTag(context))) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "If-Match and context are from different states of the record");
    }
    return new WriteCondition(
        context == null ? entityTag : context,
        addRequirement(condition, Requirement.UNCHANGED),
        condition.overwrite());
  }

  private static Requirement addRequirement(WriteCondition condition, Requirement requirement) {
    if (condition.require() != Requirement.NONE && condition.require() != requirement) {
      throw CurieException.invalidRequest("require, If-Match and If-None-Match must not differ");
    }
    return requirement;
  }
}
