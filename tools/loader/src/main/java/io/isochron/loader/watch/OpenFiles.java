package io.isochron.loader.watch;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * What Linux shows of the files that processes have open: of all to root, else of the user's own.
 */
final class OpenFiles {
  private static final Pattern SHARED =
      Pattern.compile("nfs.*|cifs|smb.*|9p|virtiofs|ceph|lustre|gpfs|fuse\\..*");

  private OpenFiles() {}

  /** Not if it is another user's, or on a file system that other machines write. */
  static boolean showsWritersOf(Path path) {
    try {
      Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
      return (user.equals(0) || user.equals(Files.getAttribute(path, "unix:uid")))
          && !SHARED.matcher(Files.getFileStore(path).type()).matches();
    } catch (IOException e) {
      return false;
    }
  }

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
