/** What the protocol code needs from its host, which is the server or the simulator. */
package io.curie.replication.runtime;
