package io.isochron.endtoend;

import io.isochron.testkit.tools.Tools;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.JavascriptException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.firefox.FirefoxDriver;
import org.openqa.selenium.firefox.FirefoxOptions;
import org.openqa.selenium.firefox.GeckoDriverService;
import org.openqa.selenium.interactions.Actions;

/** A headless Firefox that makes no request of its own. */
final class Browser implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final List<String> TURNED_OFF =
      List.of(
          "app.normandy.enabled",
          "app.update.auto",
          "browser.newtabpage.enabled",
          "browser.region.update.enabled",
          "browser.safebrowsing.downloads.enabled",
          "browser.safebrowsing.malware.enabled",
          "browser.safebrowsing.phishing.enabled",
          "browser.search.update",
          "datareporting.healthreport.uploadEnabled",
          "datareporting.policy.dataSubmissionEnabled",
          "datareporting.usage.uploadEnabled",
          "dom.push.connection.enabled",
          "extensions.getAddons.cache.enabled",
          "extensions.systemAddon.update.enabled",
          "extensions.update.enabled",
          "media.gmp-manager.updateEnabled",
          "network.captive-portal-service.enabled",
          "network.connectivity-service.enabled",
          "network.prefetch-next",
          "toolkit.telemetry.enabled",
          "toolkit.telemetry.unified");

  private final FirefoxDriver driver;

  /** Keeps its profile, and whatever else it writes, in a folder. */
  Browser(Path home) throws IOException {
    FirefoxOptions options =
        new FirefoxOptions()
            .setBinary(Tools.install("firefox", "firefox"))
            .addArguments("--headless")
            .addPreference("app.update.disabledForTesting", true)
            .addPreference("services.settings.server", "data:,#remote-settings-dummy/v1")
            // Whatever the list misses cannot find its host. Pages are named by address.
            .addPreference("network.dns.disabled", true)
            .addPreference("network.trr.mode", 5)
            .addPreference("network.proxy.type", 0);
    TURNED_OFF.forEach(name -> options.addPreference(name, false));
    Path gtk = prefix("gtk-launch", "gtk3");
    String libraries =
        gtk.resolve("lib") + File.pathSeparator + prefix("aserver", "alsa-lib").resolve("lib");
    GeckoDriverService service =
        new GeckoDriverService.Builder()
            .usingDriverExecutable(Tools.install("geckodriver", "geckodriver").toFile())
            .withProfileRoot(home.toFile())
            .withLogFile(home.resolve("browser.log").toFile())
            .withTimeout(PATIENCE)
            .withEnvironment(
                Map.of(
                    "HOME",
                    home.toString(),
                    "LD_LIBRARY_PATH",
                    libraries,
                    "MOZ_CRASHREPORTER_DISABLE",
                    "1",
                    "MOZ_REMOTE_SETTINGS_DEVTOOLS",
                    "1"))
            .build();
    driver = new FirefoxDriver(service, options);
    driver.manage().window().setSize(new Dimension(1440, 1000));
  }

  /** Where a package is that Firefox needs, but does not bring. */
  private static Path prefix(String program, String condaPackage) throws IOException {
    return Tools.install(program, condaPackage).getParent().getParent();
  }

  void open(String address) {
    driver.get(address);
  }

  void type(String selector, String text) {
    WebElement field = find(selector);
    field.clear();
    field.sendKeys(text);
  }

  void click(String selector) {
    find(selector).click();
  }

  void pointAt(String selector) {
    new Actions(driver).moveToElement(find(selector), 0, 0).perform();
  }

  private WebElement find(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  /** The text of the elements that match and can be seen, read in one step. */
  String text(String selector) {
    return (String)
        driver.executeScript(
            "return [...document.querySelectorAll(arguments[0])]"
                + ".filter(it => it.checkVisibility()).map(it => it.innerText).join('\\n')",
            selector);
  }

  long count(String selector) {
    return (Long)
        driver.executeScript("return document.querySelectorAll(arguments[0]).length", selector);
  }

  void awaitText(String selector, String part) throws InterruptedException {
    // A script gives null if the page is replaced while it runs.
    await(selector + " to show " + part, () -> Objects.toString(text(selector), "").contains(part));
  }

  void await(String what, BooleanSupplier condition) throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!holds(condition)) {
      if (System.nanoTime() - deadline > 0) {
        throw new AssertionError(
            "waited in vain for " + what + "; the page says:\n" + text("body"));
      }
      Thread.sleep(50);
    }
  }

  private static boolean holds(BooleanSupplier condition) {
    try {
      return condition.getAsBoolean();
    } catch (JavascriptException e) {
      if (!e.getMessage().contains("Document was unloaded")) {
        throw e;
      }
      return false;
    }
  }

  void photograph(Path file) throws IOException {
    Files.createDirectories(file.getParent());
    Files.write(file, driver.getFullPageScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
