package io.isochron.torture.faults;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A node's data folder on a file system of its own, in an image. The image has only what was
 * written to the device, so a copy of it is what a power cut would leave. It needs Linux and root.
 */
public final class DiskImage implements AutoCloseable {
  private static final String UNSYNCED = "unsynced";

  private final Path folder;
  private final Path image;
  private final Path afterCut;
  private final Path earlier;
  private boolean mounted;

  DiskImage(Path folder) {
    this.folder = folder;
    image = folder.resolveSibling("disk.img");
    afterCut = folder.resolveSibling("after-cut.img");
    earlier = folder.resolveSibling("earlier.img");
    Rig.shell("mkdir -p %s".formatted(quoted(folder)));
    Rig.shell(
        "mkfs.ext4 -q -E lazy_itable_init=0,lazy_journal_init=1 -J size=16 %s 2g"
            .formatted(quoted(image)));
    mount();
  }

  static String quoted(Path path) {
    return "'" + path.toString().replace("'", "'\\''") + "'";
  }

  /** The journal is committed only when a sync asks for it. */
  private synchronized void mount() {
    Rig.shell("mount -o loop,commit=300 %s %s".formatted(quoted(image), quoted(folder)));
    mounted = true;
  }

  /** With the node paused, keeps what the device has now. */
  void cutPower() {
    try {
      Files.writeString(folder.resolve(UNSYNCED), "never synced");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    copyTo(afterCut);
  }

  /** With the node paused, keeps a copy to {@link #rollBack} to. */
  void save() {
    copyTo(earlier);
  }

  /** The kernel may write meanwhile, and the copy would then be of no one moment. */
  private void copyTo(Path copy) {
    String before;
    do {
      before = traffic();
      Rig.shell("cp --sparse=always %s %s".formatted(quoted(image), quoted(copy)));
    } while (!before.equals(traffic()) || !before.endsWith(" 0"));
  }

  /** How many writes and discards the device has done, and how many requests it is doing. */
  private String traffic() {
    try {
      Path device = Path.of(Files.getFileStore(folder).name()).getFileName();
      String[] counts =
          Files.readString(Path.of("/sys/block/" + device + "/stat")).strip().split(" +", -1);
      return counts[4] + " " + counts[11] + " " + counts[8];
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** With the node dead, goes back to the cut. Says whether that has lost an unsynced write. */
  boolean restorePower() {
    replaceWith(afterCut);
    try {
      Path witness = folder.resolve(UNSYNCED);
      boolean lost = !Files.exists(witness) || Files.size(witness) == 0;
      Files.deleteIfExists(witness);
      return lost;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** With the node dead. */
  void rollBack() {
    replaceWith(earlier);
  }

  private void replaceWith(Path copy) {
    close();
    try {
      Files.move(copy, image, REPLACE_EXISTING);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    mount();
  }

  /** The image stays. */
  @Override
  public synchronized void close() {
    if (mounted) {
      mounted = false;
      Rig.shell("umount --lazy " + quoted(folder));
    }
  }
}
