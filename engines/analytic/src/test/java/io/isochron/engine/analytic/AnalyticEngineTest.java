package io.isochron.engine.analytic;

import io.isochron.engine.EngineProvider;
import io.isochron.testkit.engine.EngineContract;

class AnalyticEngineTest extends EngineContract {
  @Override
  protected EngineProvider provider() {
    return new AnalyticProvider();
  }
}
