package io.curie.shard.catalog;

/** What a node's configuration and data directory say about the bootstrap token. */
public enum BootstrapSetting {
  /** The configuration lacks the token. */
  DISABLED,

  /** The configuration has the token, but may be older than the site's decision to disable it. */
  CONFIGURED,

  /** The operator has enabled the token again on this node, which overrides the site. */
  REENABLED
}
