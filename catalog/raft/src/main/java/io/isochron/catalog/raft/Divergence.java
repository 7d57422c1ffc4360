package io.isochron.catalog.raft;

import io.isochron.catalog.state.CatalogState;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this member's state with the others'. Each makes its own from the log, so a rule that
 * depended on anything else would part them in silence. Lasts for one run of Raft.
 */
final class Divergence {
  private static final Logger LOG = LoggerFactory.getLogger(Divergence.class);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(10);

  private static final ClassValue<RecordComponent[]> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> type) {
          return type.getRecordComponents();
        }
      };

  private final RatisLog log;
  private final Peers peers;
  private volatile Map<Long, Long> digests = Map.of();
  private volatile @Nullable String trouble;
  private long indexAtLastLook;

  Divergence(RatisLog log, Peers peers) {
    this.log = log;
    this.peers = peers;
  }

  void start() {
    Scheduler scheduler = peers.scheduler();
    scheduler.start(
        () -> {
          for (scheduler.sleep(LOOK_EVERY); !log.isStopped(); scheduler.sleep(LOOK_EVERY)) {
            if (Format.written() >= 4) {
              digests = scheduler.call(Scheduler.Pool.BACKGROUND, this::digestSharedStates);
              compare();
            }
          }
        });
  }

  MemberMethods.Digests digests() {
    return new MemberMethods.Digests(Format.CURRENT, log.isStopped() ? Map.of() : digests);
  }

  Optional<String> trouble() {
    return Optional.ofNullable(trouble);
  }

  /** The others have the latest state too, once the log stands still. */
  private Map<Long, Long> digestSharedStates() {
    CatalogState latest = log.replica().state();
    Map<Long, Long> next = new TreeMap<>();
    for (CatalogState state : List.of(log.replica().landmark(), latest)) {
      if (state.index() > 0
          && (state.index() < latest.index() || state.index() == indexAtLastLook)) {
        Long known = digests.get(state.index());
        next.put(state.index(), known != null ? known : digest(state));
      }
    }
    indexAtLastLook = latest.index();
    return next;
  }

  private void compare() {
    Map<String, String> voters = log.voters().current();
    Map<String, MemberMethods.Digests> replies =
        peers.askAll(voters.values(), MemberMethods.DIGESTS);
    String found = null;
    for (Map.Entry<Long, Long> own : digests.entrySet()) {
      Map<Long, Set<String>> camps = new TreeMap<>();
      voters.forEach(
          (name, address) -> {
            MemberMethods.Digests reply = replies.get(address);
            Long theirs =
                reply == null || reply.release() != Format.CURRENT
                    ? null
                    : reply.byIndex().get(own.getKey());
            if (theirs != null && !theirs.equals(own.getValue())) {
              camps.computeIfAbsent(theirs, _ -> new TreeSet<>()).add(name);
            }
          });
      if (!camps.isEmpty()) {
        found =
            "its state at entry %d differs from that of %s".formatted(own.getKey(), camps.values());
        LOG.error("The catalog has a bug, or {} has bad memory: {}", log.name(), found);
        if (camps.values().stream().anyMatch(camp -> Voters.isMajority(camp, voters))) {
          log.fail(SqlState.DAMAGED.error(found));
        }
      }
    }
    trouble = found;
  }

  /** The same in every process, which neither hash codes nor the order of a set's elements are. */
  static long digest(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case Record record ->
          digest(
              Arrays.stream(COMPONENTS.get(record.getClass()))
                  .map(it -> partOf(record, it))
                  .toList());
      case Map<?, ?> map -> digest(map.entrySet());
      case Map.Entry<?, ?> entry -> mix(digest(entry.getKey()), digest(entry.getValue()));
      case Set<?> set -> set.stream().mapToLong(it -> mix(1, digest(it))).sum();
      case List<?> list -> list.stream().mapToLong(Divergence::digest).reduce(1, Divergence::mix);
      case Enum<?> constant -> constant.name().hashCode();
      case byte[] bytes -> Arrays.hashCode(bytes);
      case int[] numbers -> Arrays.hashCode(numbers);
      case long[] numbers -> Arrays.hashCode(numbers);
      default -> value.hashCode();
    };
  }

  private static long mix(long before, long next) {
    return Long.rotateLeft((before * 31 + next) * 0x9E3779B97F4A7C15L, 29);
  }

  private static @Nullable Object partOf(Record record, RecordComponent component) {
    try {
      component.getAccessor().setAccessible(true);
      return component.getAccessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(component.toString(), e);
    }
  }
}
