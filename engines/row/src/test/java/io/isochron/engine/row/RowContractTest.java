package io.isochron.engine.row;

import io.isochron.engine.EngineProvider;
import io.isochron.testkit.engine.EngineContract;

class RowContractTest extends EngineContract {
  @Override
  protected EngineProvider provider() {
    return new RowEngine.Provider();
  }
}
