package io.curie.server.net;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Keeps a half-closed socket in the epoll set. Netty 4.2.21 removes a socket that waits for no
 * event, and then fails with ENOENT when a large response has to wait for EPOLLOUT.
 */
record HalfCloseIoHandler(IoHandler epoll) implements IoHandler {
  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return new Registration(epoll.register(handle));
  }

  @Override
  public void initialize() {
    epoll.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return epoll.run(context);
  }

  @Override
  public void prepareToDestroy() {
    epoll.prepareToDestroy();
  }

  @Override
  public void destroy() {
    epoll.destroy();
  }

  @Override
  public void wakeup() {
    epoll.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return epoll.isCompatible(handleType);
  }

  private record Registration(IoRegistration epoll) implements IoRegistration {
    /** EPOLLET alone requests no event, and reports a hang-up only once. */
    @Override
    public long submit(IoOps operations) {
      return epoll.submit(EpollIoOps.NONE.equals(operations) ? EpollIoOps.EPOLLET : operations);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // The interface has this signature.
    public <T> T attachment() {
      return epoll.attachment();
    }

    @Override
    public boolean isValid() {
      return epoll.isValid();
    }

    @Override
    public boolean cancel() {
      return epoll.cancel();
    }
  }
}
