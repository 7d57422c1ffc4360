package io.isochron.engine.column;

import io.isochron.engine.EngineProvider;
import io.isochron.testkit.engine.EngineContract;

/** The contract where even the smallest segments get locators, as only large ones usually do. */
class LocatedColumnEngineTest extends EngineContract {
  @Override
  protected EngineProvider provider() {
    return new ColumnProvider(1, 1);
  }
}
