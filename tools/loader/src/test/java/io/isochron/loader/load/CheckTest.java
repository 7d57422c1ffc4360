package io.isochron.loader.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.IsochronException;
import org.junit.jupiter.api.Test;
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
        "SELECT 'a",
        "SELECT 1 /* a",
        "SELECT $$a"
      })
  void aFileThatIsNotAllQueriesIsRefused(String text) {
    assertThatThrownBy(() -> Check.parse("c.sql", text))
        .isInstanceOf(IsochronException.class)
        .hasMessageStartingWith("c.sql");
  }
}
