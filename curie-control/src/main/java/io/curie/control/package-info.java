/** A site's control plane: bootstrap, layout, epochs and their exchange between sites. */
@NullMarked
@Encoded(
    base = ControlMessage.class,
    subtypes = {
      RegisterMessage.class,
      LayoutMessage.class,
      CoordinatorMessage.class,
      PeerUpdate.class
    })
package io.curie.control;

import io.curie.control.coordinator.PeerUpdate;
import io.curie.control.coordinator.CoordinatorMessage;
import io.curie.control.layout.LayoutMessage;
import io.curie.control.register.RegisterMessage;
import io.curie.control.api.ControlMessage;
import io.curie.protocol.Encoded;
import org.jspecify.annotations.NullMarked;
