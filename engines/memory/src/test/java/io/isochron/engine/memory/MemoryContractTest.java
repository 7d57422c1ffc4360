package io.isochron.engine.memory;

import io.isochron.engine.EngineProvider;
import io.isochron.testkit.engine.EngineContract;

class MemoryContractTest extends EngineContract {
  @Override
  protected EngineProvider provider() {
    return new MemoryEngine.Provider();
  }
}
