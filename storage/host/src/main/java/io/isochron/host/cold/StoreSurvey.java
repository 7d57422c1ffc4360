package io.isochron.host.cold;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.cold.ColdName;
import io.isochron.cold.ColdReader;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Compares the cold store with a state of the catalog, without holding the names of all the files.
 * Names are counted and summed by table and epoch, and only a group whose sums differ is spelled
 * out. One thread at a time; its calls block.
 */
final class StoreSurvey {
  private static final int NAMES_A_SIGN_OF_LIFE = 1000;
  private static final int FEW_GROUPS = 2;
  private static final Duration REST_A_NAME = Duration.ofMillis(1);

  /**
   * The files that are named after one table and epoch.
   *
   * @param known the state's, but for those in a listing that is damaged
   * @param unread those listings. While there is one, no stored file may be deleted.
   */
  record Group(
      ColdName name, Set<String> stored, List<KnownFile> known, List<KnownFile.Listing> unread) {
    /** The stored files that are not known. */
    List<String> unknown() {
      Set<String> names = known.stream().map(it -> it.file().name()).collect(Collectors.toSet());
      return stored.stream().filter(file -> !names.contains(file)).toList();
    }
  }

  private static final class Tally {
    long stored;
    long known;
    long sumsApart;
    boolean isMarked;

    void know(long files, long nameSum, boolean marked) {
      known += files;
      sumsApart -= nameSum;
      isMarked |= marked;
    }

    boolean differs() {
      return stored != known || sumsApart != 0;
    }
  }

  private final ColdStore store;
  private final CatalogState state;
  private final int namesAtOnce;
  private final Runnable signOfLife;
  private final Predicate<ColdName> scope;
  private final Map<ColdName, Tally> tallies = new LinkedHashMap<>();

  /** All the store's names, unless they are too many. */
  private final List<String> firstNames = new ArrayList<>();

  private long storedNames;
  private long namesSeen;

  private StoreSurvey(
      ColdStore store,
      CatalogState state,
      int namesAtOnce,
      Runnable signOfLife,
      Predicate<ColdName> scope,
      Collection<String> prefixes) {
    this.store = store;
    this.state = state;
    this.namesAtOnce = namesAtOnce;
    this.signOfLife = signOfLife;
    this.scope = scope;
    state.tables().values().stream().flatMap(KnownFile::of).forEach(this::countKnown);
    prefixes.forEach(prefix -> list(prefix, this::countStored));
  }

  /** Lists the whole store. */
  static StoreSurvey ofAll(
      ColdStore store, CatalogState state, int namesAtOnce, Runnable signOfLife) {
    List<String> prefix = List.of(ColdName.prefix(state.clusterId()));
    return new StoreSurvey(store, state, namesAtOnce, signOfLife, _ -> true, prefix);
  }

  /** Lists the files of a few groups, or those of the tables of many. */
  static StoreSurvey of(
      Set<ColdName> groups,
      ColdStore store,
      CatalogState state,
      int namesAtOnce,
      Runnable signOfLife) {
    List<String> prefixes =
        groups.stream()
            .map(it -> groups.size() > FEW_GROUPS ? it.tablePrefix() : it.prefix())
            .distinct()
            .toList();
    return new StoreSurvey(store, state, namesAtOnce, signOfLife, groups::contains, prefixes);
  }

  /** How long to leave the store alone, so that listing it stays a small part of a node's work. */
  Duration rest() {
    return REST_A_NAME.multipliedBy(storedNames);
  }

  boolean foundNothing() {
    return storedNames == 0;
  }

  /**
   * Visits the groups that differ, in random order, for as long as the visitor returns true.
   *
   * @param alsoMarked visits those with a file that is marked as damaged, too
   */
  void visit(boolean alsoMarked, RandomGenerator random, Predicate<Group> visitor) {
    List<ColdName> due = new ArrayList<>();
    tallies.forEach(
        (name, tally) -> {
          if (scope.test(name) && (tally.differs() || alsoMarked && tally.isMarked)) {
            due.add(name);
          }
        });
    Collections.shuffle(due, random);
    for (Iterator<ColdName> rest = due.iterator(); rest.hasNext(); ) {
      Map<ColdName, Set<String>> batch = new LinkedHashMap<>();
      for (long names = 0; names < namesAtOnce && rest.hasNext(); ) {
        ColdName next = rest.next();
        batch.put(next, new LinkedHashSet<>());
        names += tally(next).stored;
      }
      if (!visit(batch, visitor)) {
        return;
      }
    }
  }

  private boolean visit(Map<ColdName, Set<String>> batch, Predicate<Group> visitor) {
    Consumer<String> collect = name -> groupOf(name).map(batch::get).ifPresent(it -> it.add(name));
    if (storedNames <= namesAtOnce) {
      firstNames.forEach(collect);
    } else {
      list(sharedPrefix(batch.keySet()), collect);
    }
    Map<ColdName, List<KnownFile>> files = new HashMap<>();
    Map<ColdName, List<KnownFile.Listing>> listings = new HashMap<>();
    state.tables().values().stream()
        .flatMap(KnownFile::of)
        .forEach(
            known -> {
              groupOf(known.file().name())
                  .filter(batch::containsKey)
                  .ifPresent(it -> files.computeIfAbsent(it, _ -> new ArrayList<>()).add(known));
              if (known instanceof KnownFile.Listing listing
                  && batch.containsKey(listed(listing))) {
                listings.computeIfAbsent(listed(listing), _ -> new ArrayList<>()).add(listing);
              }
            });
    for (Map.Entry<ColdName, Set<String>> stored : batch.entrySet()) {
      ColdName name = stored.getKey();
      List<KnownFile> known = new ArrayList<>(files.getOrDefault(name, List.of()));
      List<KnownFile.Listing> unread = new ArrayList<>();
      for (KnownFile.Listing listing : listings.getOrDefault(name, List.of())) {
        try {
          known.addAll(listing.files(new ColdReader(store)));
        } catch (IsochronException e) {
          if (e.state() != SqlState.DAMAGED) {
            throw e;
          }
          unread.add(listing);
        }
        signOfLife.run();
      }
      if (!visitor.test(new Group(name, stored.getValue(), known, unread))) {
        return false;
      }
    }
    return true;
  }

  private String sharedPrefix(Set<ColdName> groups) {
    return groups.size() == 1
        ? groups.iterator().next().prefix()
        : ColdName.prefix(state.clusterId());
  }

  private void list(String prefix, Consumer<String> action) {
    store.forEach(
        prefix,
        name -> {
          action.accept(name);
          if (++namesSeen % NAMES_A_SIGN_OF_LIFE == 0) {
            signOfLife.run();
          }
        });
  }

  private void countKnown(KnownFile known) {
    ColdFile file = known.file();
    groupOf(file.name())
        .ifPresent(group -> tally(group).know(1, ColdListing.hash(file.name()), file.damaged()));
    if (known instanceof KnownFile.Listing it) {
      ColdListing listing = it.listing();
      tally(listed(it)).know(listing.files(), listing.nameSum(), listing.damagedFiles() > 0);
    }
  }

  private void countStored(String name) {
    if (++storedNames <= namesAtOnce) {
      firstNames.add(name);
    }
    groupOf(name)
        .map(this::tally)
        .ifPresent(
            tally -> {
              tally.stored++;
              tally.sumsApart += ColdListing.hash(name);
            });
  }

  private Tally tally(ColdName group) {
    return tallies.computeIfAbsent(group, _ -> new Tally());
  }

  private Optional<ColdName> groupOf(String name) {
    return ColdName.parse(state.clusterId(), name);
  }

  /** The group of a listing's files. It is itself in that of the epoch in which it was written. */
  private ColdName listed(KnownFile.Listing it) {
    return new ColdName(state.clusterId(), it.table(), it.listing().epoch());
  }
}
