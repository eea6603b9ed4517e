package io.curie.cli.proxy;

/**
 * The state of one direction of a link.
 *
 * @param deliveredBytes TCP payload bytes delivered since the proxy started
 */
public record LinkStatus(LinkId link, boolean cut, long deliveredBytes) {}
