package io.curie.control.api;

import io.curie.runtime.Message;

/** A message between control planes. */
public interface ControlMessage extends Message {}
