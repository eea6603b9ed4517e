package io.curie.cli.transfer;

import static io.curie.cli.transfer.Responses.getMember;

import io.curie.protocol.Value;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The generated keys that a site may create: those that start with its name and a colon, and in the
 * first site also those that name no site. A precondition holds only within a site, so two sites
 * that created one key from different rows would merge them into one record.
 */
record GeneratedKeySpace(String site, boolean isFirstSite, List<String> otherSites) {

  static GeneratedKeySpace fromStatus(Value status) {
    return new GeneratedKeySpace(
        getMember(status, "site").asString(),
        getMember(status, "site_index").asLong() == 0,
        getMember(status, "peers").asList().stream()
            .map(peer -> getMember(peer, "site").asString())
            .toList());
  }

  /** Throws {@link IllegalArgumentException} if {@code key} belongs to another site. */
  void checkKey(String key) {
    String owner =
        Stream.concat(Stream.of(site), otherSites.stream())
            .filter(name -> key.startsWith(name) && key.startsWith(":", name.length()))
            .max(Comparator.comparingInt(String::length))
            .orElse(null);
    if (owner == null ? !isFirstSite : !owner.equals(site)) {
      throw new IllegalArgumentException(
          ("only %s generates keys with this prefix, so that no two sites give one key to different"
                  + " rows; import the file there, or write --generate-keys %s:PREFIX")
              .formatted(owner == null ? "the cluster's first site" : "site " + owner, site));
    }
  }
}
