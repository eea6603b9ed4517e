package io.curie.cli.proxy;

import io.curie.cli.proxy.ProxyConfig.Route;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The listeners and links of a {@link ProxyConfig}. Both directions between two sites, and all
 * their connections, run on one event loop and need no locks. Not thread-safe.
 */
final class LinkProxy implements AutoCloseable {
  private static final int MAX_THREAD_COUNT = 10;

  private record Assignment(Link link, EventLoop eventLoop) {}

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_THREAD_COUNT),
          NioIoHandler.newFactory());
  private final Map<LinkId, Assignment> assignments =
      new TreeMap<>(
          Comparator.comparingInt(LinkId::sourceSite).thenComparingInt(LinkId::targetSite));
  private final Set<Route> boundRoutes = new HashSet<>();

  /**
   * Applies the delay, bandwidth and cuts of {@code config}, and listens on its new routes. No byte
   * is delivered over a cut link after this returns.
   *
   * @return the status of every link
   */
  List<LinkStatus> apply(ProxyConfig config) throws IOException {
    config.routes().forEach(route -> getAssignment(route.link()));
    var statuses = new ArrayList<LinkStatus>();
    assignments.forEach((id, assignment) -> statuses.add(configureLink(id, assignment, config)));
    for (Route route : config.routes()) {
      if (!boundRoutes.contains(route)) {
        bindRoute(route);
        boundRoutes.add(route);
      }
    }
    return statuses;
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private Assignment getAssignment(LinkId id) {
    Assignment assignment = assignments.get(id);
    if (assignment == null) {
      EventLoop eventLoop = eventLoops.next();
      assignment = new Assignment(new Link(eventLoop), eventLoop);
      assignments.put(id, assignment);
      assignments.put(id.reverse(), new Assignment(new Link(eventLoop), eventLoop));
    }
    return assignment;
  }

  private static LinkStatus configureLink(LinkId id, Assignment assignment, ProxyConfig config) {
    Link link = assignment.link();
    return assignment
        .eventLoop()
        .submit(
            () -> {
              link.configure(config, config.cuts().contains(id));
              return new LinkStatus(id, link.isCut(), link.getDeliveredBytes());
            })
        .syncUninterruptibly()
        .resultNow();
  }

  private void bindRoute(Route route) throws IOException {
    Assignment forward = getAssignment(route.link());
    Assignment backward = getAssignment(route.link().reverse());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(forward.eventLoop())
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.SO_RCVBUF, Tunnel.SOCKET_BUFFER_BYTES)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel client) {
                    Tunnel.open(client, route.targetPort(), forward.link(), backward.link());
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), route.listenPort())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException("cannot listen on port " + route.listenPort(), binding.cause());
    }
  }
}
