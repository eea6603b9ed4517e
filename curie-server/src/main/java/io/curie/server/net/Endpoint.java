package io.curie.server.net;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** A host name or IP address, and a port. */
public record Endpoint(String host, int port) {
  private static final int MAX_PORT = 65_535;

  /**
   * Parses {@code host:port}, where an IPv6 host is in brackets.
   *
   * @throws IllegalArgumentException if {@code text} has another form
   */
  public static Endpoint parse(String text) {
    int separatorIndex = text.lastIndexOf(':');
    String portText = text.substring(separatorIndex + 1);
    int port = portText.matches("[0-9]{1,5}") ? Integer.parseInt(portText) : 0;
    if (separatorIndex < 1 || port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "must be host:port with a port in [1, 65535], but is \"" + text + "\"");
    }
    return new Endpoint(text.substring(0, separatorIndex).replaceAll("^\\[(.*)]$", "$1"), port);
  }

  /** Returns whether the host stands for all addresses of a machine, such as {@code 0.0.0.0}. */
  public boolean isWildcard() {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    return address != null && address.isAnyLocalAddress();
  }

  /** Returns whether the host is {@code localhost} or a loopback address, without a DNS query. */
  public boolean isLoopback() {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    return address == null ? host.equals("localhost") : address.isLoopbackAddress();
  }

  public boolean isIpAddress() {
    return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
  }

  /** Resolves the host, which blocks unless it is an IP address. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
