/** The control group's state machine, and the epoch coordinator that runs on its leader. */
package io.curie.replication.control.coordinator;
