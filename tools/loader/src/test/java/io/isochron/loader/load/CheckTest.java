package io.isochron.loader.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.IsochronException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckTest {
  @Test
  void onlyASemicolonOutsideQuotesAndCommentsEndsAQuery() {
    String second =
        "with \"a;\"\"b\" as (select 'it''s;', e'\\';', '\\', $x$;$$;$x$, a$b$) /* ; /* ; */ ; */ table t";
    assertThat(
            Check.parse(
                "c.sql",
                "\uFEFF-- it's; first\nSELECT 1;;\n\n" + second + ";\n(VALUES (1)) -- last"))
        .containsExactly(
            new Check("c.sql, line 2", "SELECT 1"),
            new Check("c.sql, line 4", second),
            new Check("c.sql, line 5", "(VALUES (1)) -- last"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "-- nothing\n;",
        "SELECT 1; COMMIT",
        "DELETE FROM t",
        "\\set x 1",
        "SELECT 1 WHERE false\0 OR true",
        "SELECT 'a",
        "SELECT 1 /* a",
        "SELECT $$a"
      })
  void aFileThatIsNotAllQueriesIsRefused(String text) {
    assertThatThrownBy(() -> Check.parse("c.sql", text))
        .isInstanceOf(IsochronException.class)
        .hasMessageStartingWith("c.sql");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void filesFromWindowsAreReadAlsoWhenJoined(String encoding, @TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("c.sql");
    Files.writeString(
        file, "\uFEFFSELECT 'Köln';\r\n\uFEFF-- next\r\nSELECT 2\r\n", Charset.forName(encoding));
    assertThat(Check.read(file))
        .containsExactly(
            new Check(file + ", line 1", "SELECT 'Köln'"),
            new Check(file + ", line 3", "SELECT 2"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ISO-8859-1", "UTF-16LE", "UTF-32"})
  void anEncodingThatNothingMarksIsNotGuessed(String encoding, @TempDir Path folder)
      throws IOException {
    Path file =
        Files.writeString(folder.resolve("c.sql"), "SELECT 'Köln'", Charset.forName(encoding));
    assertThatThrownBy(() -> Check.read(file)).hasMessageEndingWith("save it as UTF-8");
  }
}
