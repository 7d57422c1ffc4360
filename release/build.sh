# `./isochron release`: builds target/isochron-VERSION.tar.gz. The launcher sources this, for its functions.

rm -rf "$root"/*/*/target/launcher
maven -q -T1C -Dquick -Dmaven.test.skip -Plauncher -pl tools/cli -am package \
  org.codehaus.mojo:license-maven-plugin:2.5.0:add-third-party \
  -Dlicense.excludedGroups=io.isochron -Dlicense.includedScopes=compile,runtime -Dlicense.sortArtifactByName >&2

version=$(basename "$root"/tools/cli/target/launcher/isochron-cli-*.jar .jar)
name=isochron-${version#isochron-cli-}
package=$root/target/$name
rm -rf "$package"
mkdir -p "$package"/{bin,lib,notices,systemd}

gather tools/cli "$package/lib"
date -u +%FT%TZ >"$package/lib/stamp"
cp "$self" "$package/bin/isochron"
cp -R "$root"/{LICENSE,CHANGELOG.md,docs,release/README.md,release/NOTICE} "$package"
cp "$root/release/isochron@.service" "$package/systemd"

cp "$root/tools/cli/target/launcher/generated-sources/license/THIRD-PARTY.txt" "$package/notices/LIBRARIES"
for jar in "$package"/lib/*.jar; do
  if texts=$("$JAVA_HOME/bin/jar" --list --file "$jar" | grep -iE '(^|/)(licen[cs]e|notice|copying)[^/]*$' | grep -v '\.class$'); then
    folder=$package/notices/$(basename "$jar" .jar)
    mkdir "$folder"
    (cd "$folder" && tr '\n' '\0' <<<"$texts" | xargs -0 "$JAVA_HOME/bin/jar" --extract --file "$jar")
  fi
done

chmod -R u+w,a+rX,go-w "$package"
tar -C "$root/target" --owner=0 --group=0 --numeric-owner -czf "$package.tar.gz" "$name"
rm -rf "$package"
echo "$package.tar.gz"
