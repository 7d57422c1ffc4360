package io.isochron.core.run;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** A folder in memory that one user's nodes share, until their machine boots again. */
public final class BootFolder {
  public static final Path USUAL_PLACE = Path.of("/dev/shm");

  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");

  private BootFolder() {}

  /** Makes it if need be. Throws if the place is on a disk, or others could write to the folder. */
  public static Path in(Path place) throws IOException {
    if (!Files.getFileStore(place).type().equals("tmpfs")) {
      throw new IOException("it is not in memory");
    }
    Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    Path folder = place.resolve("isochron-" + user);
    Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(PRIVATE));
    if (!Files.getAttribute(folder, "unix:uid", NOFOLLOW_LINKS).equals(user)
        || !Files.getPosixFilePermissions(folder, NOFOLLOW_LINKS).equals(PRIVATE)) {
      throw new IOException(folder + " is open to other users");
    }
    return folder;
  }
}
