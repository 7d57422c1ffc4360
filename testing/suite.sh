# `./isochron test`: every test, the formatter and the static checks. The launcher sources this, for its functions.
# See journal/steady-suite.md.

cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
memory_gb=$(($(getconf _PHYS_PAGES) * $(getconf PAGE_SIZE) >> 30))

# Surefire hands out a module's classes by their times in this file. Only the order matters.
put_slowest_first() {
  (cd "$root/testing/$1/src/test/java" && find io -name '*Test.java') | awk -F/ '
    NR == FNR { time[$0 ".java"] = 1000 - FNR; next }
    { name = $0; sub(/\.java$/, "", name); gsub("/", ".", name); print "1," (time[$(NF - 1) "/" $NF] + 1) "," name ",all" }
  ' "$root/testing/slowest-tests" - >"$root/testing/$1/.surefire-times"
}

# On so few cores even the fault test's nodes go without the optimizing compiler, which would crowd them off.
((cores >= 4)) || export ISOCHRON_JAVA_OPTS="-XX:TieredStopAtLevel=1 ${ISOCHRON_JAVA_OPTS:-}"

# Modules run side by side where there are cores for it, and the long ones in several JVMs where there is memory too.
options=(-T $((cores < 4 ? 1 : cores / 4)))
if ((cores >= 32 && memory_gb >= 100)); then
  for module in simulation system-tests torture; do put_slowest_first $module; done
  options+=(-Dfault-tests.jvms=3 -Dsystem-tests.jvms=5 -Dsimulation-tests.jvms=3 -Dquery-tests.jvms=4
    -Dsurefire.runOrder=balanced -Dsurefire.runOrder.statisticsFile.checksum=times)
fi

# Classes left by a quick build would make the compiler, and so its checks, skip the module.
rm -rf "$root"/*/*/target/{classes,test-classes,surefire-reports}
maven "${options[@]}" verify "$@" && exit

# The end of the output may be all that is kept, and other modules print much after a failure.
grep -hs -A8 -E -- '-- Time elapsed: .* <<< (FAILURE|ERROR)!$' "$root"/*/*/target/surefire-reports/*.txt | cut -c1-400 | head -n 70
exit 1
