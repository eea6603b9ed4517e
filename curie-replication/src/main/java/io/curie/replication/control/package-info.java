/** A site's control plane: bootstrap, layout, epochs and their exchange between sites. */
package io.curie.replication.control;
