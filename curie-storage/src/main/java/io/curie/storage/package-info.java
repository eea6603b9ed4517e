/** Write-ahead log, record store and index store. */
package io.curie.storage;
