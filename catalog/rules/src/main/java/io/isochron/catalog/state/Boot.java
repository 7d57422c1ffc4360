package io.isochron.catalog.state;

/** One run of one node, known by the log index of its start. What it said dies with it. */
public record Boot(String node, long index) {}
