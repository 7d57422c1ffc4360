package io.isochron.rpc;

/** A message whose arrays never change, so that they can be sent from where they lie. */
public interface LendsArrays {}
