package io.isochron.catalog.state;

import java.time.Duration;
import java.time.Instant;

/**
 * How the time that an entry is stamped with stands to the members' clocks.
 *
 * @param scale names the members' steady time, which only their monotonic clocks advance, by when
 *     it began. Another begins if all members are down together.
 * @param offset how far the agreed time has moved from that steady time
 * @param unanimous whether the clock of each of the {@code voters} shows the agreed time
 */
public record ClockReading(Instant scale, Duration offset, int voters, boolean unanimous) {}
