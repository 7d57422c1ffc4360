package io.isochron.catalog.state;

import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * What the state holds for the record of events, which itself is in the history.
 *
 * @param lastEvent the number of the latest event, or 0
 * @param ofWrites for open writes, the events that their commits will be
 * @param untimed what a recovery or a restore did, until a member can say what time it is
 * @param trimmedAt by table, when its retention policy last made an event
 * @param formerNodes the names of the nodes that have left
 */
public record Audit(
    long lastEvent,
    Map<Long, List<AuditEvent>> ofWrites,
    List<AuditEvent> untimed,
    Map<Integer, Instant> trimmedAt,
    List<String> formerNodes) {
  public static final Audit NONE = new Audit(0, Map.of(), List.of(), Map.of(), List.of());
}
