package io.curie.control.api;

import io.curie.protocol.AdminOperation;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import java.util.OptionalLong;

/** The result of {@link AdminOperation#LAYOUT_GET_VERSION}, which is linearizable. */
public final class LayoutVersion {
  public static final String FIELD = "layout_version";

  private LayoutVersion() {}

  /** Returns {@link SiteLayout#version} of the committed layout, or no value for a failure. */
  public static OptionalLong parseResponse(Response response) {
    return response instanceof Response.Admin(Value result)
        ? OptionalLong.of(new AdminArguments(result).getLong(FIELD, 0, Long.MAX_VALUE))
        : OptionalLong.empty();
  }
}
