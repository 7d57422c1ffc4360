package io.isochron.loader.watch;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Objects;

/**
 * What Linux shows of the files that processes have open: of all to root, else of the user's own.
 */
final class OpenFiles {
  private OpenFiles() {}

  /** Whether a file, or one in a folder, is open for writing. */
  static boolean hasWriter(Path path) throws IOException {
    Path real = path.toRealPath();
    for (File process : list(new File("/proc"))) {
      if (Character.isDigit(process.getName().charAt(0))) {
        for (File descriptor : list(new File(process, "fd"))) {
          if (writesTo(descriptor.toPath(), real)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static File[] list(File folder) {
    return Objects.requireNonNullElse(folder.listFiles(), new File[0]);
  }

  /** The link's own permissions say how the file was opened. */
  private static boolean writesTo(Path descriptor, Path target) {
    try {
      return Files.readSymbolicLink(descriptor).startsWith(target)
          && Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
              .contains(PosixFilePermission.OWNER_WRITE);
    } catch (IOException closedMeanwhile) {
      return false;
    }
  }
}
