package io.curie.client;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Validated settings; {@link CurieClientBuilder} describes them.
 *
 * @param sites the unresolved seed addresses of each site, the preferred site first
 * @param sslContext null for plain text
 */
record ClientOptions(
    List<List<InetSocketAddress>> sites,
    Supplier<String> tokenSupplier,
    @Nullable Supplier<SSLContext> sslContext,
    long requestTimeoutNanos,
    long nodeTimeoutNanos,
    long failoverDelayNanos,
    long failbackDelayNanos,
    Consumer<FailoverEvent> failoverListener,
    int maxInFlightRequests) {}
