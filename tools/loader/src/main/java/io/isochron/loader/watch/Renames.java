package io.isochron.loader.watch;

import io.isochron.core.error.IsochronException;
import io.isochron.core.run.FolderNotices;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Knows which waiting deliveries a loader has seen renamed into the folder. Each has a receipt on
 * disk with its stamp, so the next loader knows too, and no later write goes unnoticed. A receipt
 * that is lost only makes its delivery wait. Thread-safe.
 */
final class Renames {
  private final Path folder;
  private final Path receipts;
  private final Supplier<List<FolderNotices.Notice>> notices;

  /** By name, the stamps of those that have no receipt yet. */
  private final Map<String, String> due = new HashMap<>();

  Renames(Path folder, Supplier<List<FolderNotices.Notice>> notices) {
    this.folder = folder;
    receipts = folder.resolve(".isochron-renamed");
    this.notices = notices;
  }

  /** Whether a delivery had this stamp when it was renamed in. */
  synchronized boolean saw(Delivery delivery, String stamp) throws IOException {
    takeNotices();
    try {
      return Files.readString(receipts.resolve(delivery.name())).equals(stamp);
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** To be called often, since the system keeps only so many. */
  synchronized void takeNotices() throws IOException {
    // A stamp is of what was renamed in only if the notices after it show no change.
    for (boolean hasNewStamp = true; hasNewStamp; ) {
      hasNewStamp = false;
      for (FolderNotices.Notice notice : notices.get()) {
        switch (notice) {
          case FolderNotices.RenamedIn(String name) -> hasNewStamp |= noteStamp(name);
          case FolderNotices.Changed(String name) -> forget(name);
          case FolderNotices.Overflow _ -> due.clear();
        }
      }
    }
    for (String name : List.copyOf(due.keySet())) {
      if (Files.notExists(receipts)) {
        Files.createDirectory(receipts);
      }
      Files.writeString(receipts.resolve(name), due.get(name));
      due.remove(name);
    }
  }

  private boolean noteStamp(String name) {
    due.remove(name);
    try {
      Delivery delivery = new Delivery(folder.resolve(name));
      if (!delivery.isIgnored()) {
        due.put(name, delivery.stamp());
      }
    } catch (InvalidPathException | IsochronException unreadable) {
      return false; // The intake reports that, when the delivery's turn comes.
    }
    return due.containsKey(name);
  }

  /** A receipt that stays does no harm, since it fits no other content. */
  private void forget(String name) {
    due.remove(name);
    var _ = new File(receipts.toFile(), name).delete();
  }
}
