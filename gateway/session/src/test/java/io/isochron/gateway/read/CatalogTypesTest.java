package io.isochron.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.schema.DataType;
import io.isochron.core.schema.EnumType;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogTypesTest {
  @Test
  void enumsWithOneIdAreNotShownAsOne() {
    DataType size = DataType.of(new EnumType(1, "size", List.of("s")));
    DataType twin = DataType.of(new EnumType(1, "mood", List.of("sad")));
    DataType other = DataType.of(new EnumType(2, "mood", List.of("sad")));
    assertThat(CatalogTypes.requireApart(List.of(size, other))).hasSize(2);
    assertThatThrownBy(() -> CatalogTypes.requireApart(List.of(size, twin)))
        .hasMessageContaining("size and mood");
  }
}
