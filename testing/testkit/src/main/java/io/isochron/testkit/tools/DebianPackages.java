package io.isochron.testkit.tools;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Programs from Debian's packages, unpacked under {@code .tools}. Nothing is installed, so no
 * service starts, and it takes no root: apt keeps lists of its own there.
 */
final class DebianPackages {
  /** Its argument is a package. What the machine already has is left out, but for that package. */
  private static final String UNPACK =
      """
      mkdir -p apt/lists/partial apt/archives/partial debs
      apt="apt-get -q -o Dir::State::Lists=$PWD/apt/lists -o Dir::Cache=$PWD/apt -o Debug::NoLocking=1"
      $apt update
      plan=$($apt -s install --reinstall --no-install-recommends "$1")
      (cd debs && $apt download $(echo "$plan" | awk '/^Inst/ { print $2 }'))
      for deb in debs/*.deb; do dpkg -x "$deb" .; done
      rm -r apt debs
      """;

  private DebianPackages() {}

  /** The start of a command that runs a package's program, given by its path from the root. */
  static List<String> command(String name, String program) throws IOException {
    Path root =
        Tools.once(
            name,
            folder ->
                Tools.run(Files.createDirectory(folder), List.of("sh", "-ec", UNPACK, "sh", name)));
    try (Stream<Path> files = Files.walk(root)) {
      String libraries =
          files
              .filter(file -> file.getFileName().toString().matches("lib.*\\.so(\\..*)?"))
              .map(file -> file.resolveSibling(".").toString())
              .distinct()
              .collect(Collectors.joining(":"));
      return new ArrayList<>(
          List.of("env", "LD_LIBRARY_PATH=" + libraries, root.resolve(program).toString()));
    }
  }
}
