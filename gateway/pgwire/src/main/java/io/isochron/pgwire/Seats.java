package io.isochron.pgwire;

import io.isochron.rpc.LookupLoops;
import io.netty.channel.EventLoopGroup;

/**
 * The event loops of a server's connections.
 *
 * @param ordinary for logins and COPY, so that no point read waits behind them
 * @param lookups for sessions from their first point read until their next COPY
 */
public record Seats(EventLoopGroup ordinary, LookupLoops lookups) {}
