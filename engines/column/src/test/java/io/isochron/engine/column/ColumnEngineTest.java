package io.isochron.engine.column;

import io.isochron.engine.EngineProvider;
import io.isochron.testkit.engine.EngineContract;

class ColumnEngineTest extends EngineContract {
  @Override
  protected EngineProvider provider() {
    return new ColumnProvider();
  }
}
