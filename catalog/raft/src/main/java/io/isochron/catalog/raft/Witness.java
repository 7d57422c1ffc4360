package io.isochron.catalog.raft;

import io.isochron.catalog.raft.RunMemory.Mark;
import io.isochron.catalog.raft.Vouching.LastRun;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proof of how far a member had gone, which rests on no disk.
 *
 * @param vouchers members that run, make a majority with it, and know of no later run than the
 *     mark's
 * @param isOwnMemory false if it left the mark with those as it stopped
 */
record Witness(Mark mark, Set<String> vouchers, boolean isOwnMemory) {
  /** Null unless one of these logs also reaches the mark. */
  static @Nullable Witness of(
      MemberStatus own, @Nullable Mark remembered, Collection<MemberStatus> others) {
    String self = own.name();
    MemberStatus best =
        MemberStatus.best(Stream.concat(Stream.of(own), others.stream()).toList()).orElse(null);
    if (best == null) {
      return null;
    }
    Voters voters = best.requireLog().voters();
    Map<String, LastRun> words = new TreeMap<>();
    for (MemberStatus other : others) {
      LastRun word = other.lastRuns().get(self);
      if (word != null && other.requireLog().voters().hasSameMembers(voters)) {
        words.put(other.name(), word);
      }
    }
    Stream<Witness> inMemory =
        Optional.ofNullable(remembered).stream()
            .map(
                mark ->
                    new Witness(mark, whose(words, it -> mark.run().continues(it.run())), true));
    Stream<Witness> leftBehind =
        words.values().stream()
            .map(LastRun::left)
            .filter(Objects::nonNull)
            .map(mark -> new Witness(mark, whose(words, it -> mark.equals(it.left())), false));
    return Stream.concat(inMemory, leftBehind)
        .filter(it -> it.mark.clusterId().equals(best.clusterId()))
        .filter(it -> !best.requireLog().last().isBefore(it.mark.last()))
        .filter(it -> !it.vouchers.isEmpty() && voters.all().containsKey(self))
        .filter(
            it -> voters.names().carries(name -> name.equals(self) || it.vouchers.contains(name)))
        .findFirst()
        .orElse(null);
  }

  private static Set<String> whose(Map<String, LastRun> words, Predicate<LastRun> agrees) {
    return words.entrySet().stream()
        .filter(it -> agrees.test(it.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
