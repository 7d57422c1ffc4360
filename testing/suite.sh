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

# verify NAME ARGUMENT...: runs Maven, and keeps its output in .tools/test-NAME.log.
verify() {
  maven verify "${@:2}" 2>&1 | tee "$tools/test-$1.log"
}

part_of() {
  case $1 in
    testing/simulation | testing/system-tests | testing/torture) echo clusters ;;
    gateway/session | gateway/console | server/* | tools/* | testing/bench) echo upper ;;
    *) echo lower ;;
  esac
}

# test_part NAME ARGUMENT...: tests that part's modules, in a build of its own without the checks.
test_part() {
  local module own=
  for module in $(cd "$root" && printf '%s\n' */*/pom.xml); do
    module=${module%/*}
    if [[ $(part_of "$module") == "$1" ]]; then
      own+=,$module
    else
      mkdir -p "$root/$module/target/$1" && touch "$root/$module/target/$1/tested-elsewhere"
    fi
  done
  MAVEN_OPTS="-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=240m ${MAVEN_OPTS:-}" verify "$1" -Dquick -Dpart="$1" -pl "${own#,}" -am "${@:2}"
}

# Maven tests a module only once all that it depends on have been checked and tested. No part waits for another.
run_parts() {
  local module
  for module in simulation system-tests torture; do put_slowest_first $module; done
  # Two builds that resume downloads would share a partial file.
  set -- -Daether.connector.resumeDownloads=false \
    -Dfault-tests.jvms=4 -Dsystem-tests.jvms=6 -Dsimulation-tests.jvms=5 -Dsession-tests.jvms=4 -Dquery-tests.jvms=2 "$@"
  # As a pipeline, they all get a Ctrl-C, and any that fails gives the status.
  {
    verify checks -T3 -DskipTests "$@" >&3 |
      test_part lower -T4 "$@" >&3 |
      test_part upper -T3 "$@" >&3 |
      test_part clusters -T8 -Dsurefire.runOrder=balanced -Dsurefire.runOrder.statisticsFile.checksum=times "$@"
  } 3>&1
}

run_in_turn() {
  local jobs=$((cores / 4))
  if ((jobs == 0)); then
    jobs=1
    # Test nodes live for seconds, and a dozen optimizing compilers would crowd them off so few cores.
    export ISOCHRON_JAVA_OPTS="-XX:TieredStopAtLevel=1 ${ISOCHRON_JAVA_OPTS:-}"
  fi
  verify all -T "$jobs" "$@"
}

# Classes left by a quick build would make the compiler, and so its checks, skip the module.
rm -rf "$root"/*/*/target/{classes,test-classes,surefire-reports,lower,upper,clusters} "$tools"/test-*.log
mkdir -p "$tools"

run=run_parts
((cores >= 32 && memory_gb >= 100)) || run=run_in_turn
for argument; do [[ $argument == -D*.jvms=* ]] || run=run_in_turn; done
$run "$@" && status=0 || status=1

# The end of the output may be all that is kept, and other modules print much after a failure.
(cd "$tools" && grep -E '^\[INFO\] (BUILD|Total time)|^\[ERROR\] Failed to execute' test-*.log | cut -c1-400) || true
grep -hs -A8 -E -- '-- Time elapsed: .* <<< (FAILURE|ERROR)!$' "$root"/*/*/target/{,*/target/}surefire-reports/*.txt | cut -c1-400 | head -n 70 || true
exit $status
