package io.isochron.gateway.activity;

import io.isochron.core.bytes.Since;
import java.time.Instant;

/** What a client says keeps it from loading a table, for as long as its connection lasts. */
@Since(5)
public record StoppedFeed(int table, String trouble, Instant since) {}
