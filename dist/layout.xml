<?xml version="1.0" encoding="UTF-8"?>
<!-- How each module of dist turns its dependencies into a folder of dist/target/deltaforge/lib. -->
<project name="layout">
  <dirname property="dist" file="${ant.file.layout}"/>
  <property name="home" location="${dist}/target/deltaforge"/>
  <property name="lib" location="${home}/lib"/>
  <property name="staged" location="${project.build.directory}/jars"/>
  <property name="pages" location="${project.build.directory}/pages"/>

  <target name="core" depends="stage">
    <publish folder="core"/>
    <copy file="${dist}/../LICENSE" todir="${home}"/>
    <delete file="${home}/deltaforge"/>
    <copy file="${dist}/../deltaforge" todir="${home}"/>
    <chmod file="${home}/deltaforge" perm="755"/>
  </target>

  <target name="jobs" depends="stage">
    <!-- A job shares the API with the engine. -->
    <delete><fileset dir="${staged}" includes="deltaforge-api-*"/></delete>
    <publish folder="jobs"/>
  </target>

  <target name="spark" depends="stage">
    <delete><fileset dir="${staged}"><present targetdir="${lib}/core"/></fileset></delete>
    <copy file="${dist}/spark/jvm.options" todir="${staged}" preservelastmodified="true"/>
    <publish folder="spark"/>
  </target>

  <target name="kubernetes" depends="stage">
    <delete>
      <fileset dir="${staged}"><present targetdir="${lib}/core"/></fileset>
      <fileset dir="${staged}"><present targetdir="${lib}/spark"/></fileset>
    </delete>
    <publish folder="kubernetes"/>
  </target>

  <!-- The module dist/opt-NAME becomes lib/opt-NAME. The start script says which URLs need it. -->
  <target name="optional" depends="stage">
    <basename property="name" file="${project.build.directory}/.."/>
    <delete><fileset dir="${staged}"><present targetdir="${lib}/core"/></fileset></delete>
    <publish folder="${name}"/>
  </target>

  <target name="shaded">
    <delete dir="${staged}"/>
    <copy file="${project.build.directory}/${project.artifactId}-${project.version}.jar" tofile="${staged}/deltaforge-shaded.jar"/>
    <copy file="${dist}/spark/jvm.options" todir="${staged}" preservelastmodified="true"/>
    <publish folder="shaded"/>
  </target>

  <!-- A jar that another folder has already is named in a manifest, and not copied again. -->
  <target name="hdfs" depends="stage">
    <mkdir dir="${lib}/hdfs"/>
    <manifestclasspath property="borrowed" jarfile="${lib}/hdfs/borrowed.jar">
      <classpath>
        <fileset dir="${lib}/core"><present targetdir="${staged}"/></fileset>
        <fileset dir="${lib}/spark"><present targetdir="${staged}"/></fileset>
      </classpath>
    </manifestclasspath>
    <delete>
      <fileset dir="${staged}"><present targetdir="${lib}/core"/></fileset>
      <fileset dir="${staged}"><present targetdir="${lib}/spark"/></fileset>
    </delete>
    <jar destfile="${staged}/borrowed.jar">
      <manifest><attribute name="Class-Path" value="${borrowed}"/></manifest>
    </jar>
    <publish folder="hdfs"/>
  </target>

  <target name="maven" depends="stage">
    <property name="group" location="${home}/maven/dev/deltaforge"/>
    <property name="version" value="${project.version}"/>
    <delete dir="${home}/maven"/>
    <copy todir="${group}">
      <fileset dir="${staged}"/>
      <regexpmapper from="^(deltaforge-.*)-${version}\.jar" to="\1/${version}/\0"/>
    </copy>
    <copy todir="${group}">
      <fileset dir="${dist}/.." includes="*/pom.xml">
        <present targetdir="${staged}"><globmapper from="*/pom.xml" to="deltaforge-*-${version}.jar"/></present>
      </fileset>
      <fileset dir="${dist}/../storage" includes="*/pom.xml">
        <present targetdir="${staged}"><globmapper from="*/pom.xml" to="deltaforge-*-${version}.jar"/></present>
      </fileset>
      <regexpmapper from="(.*)/" to="deltaforge-\1/${version}/deltaforge-\1-${version}.pom"/>
    </copy>
    <copy file="${dist}/../pom.xml" tofile="${group}/deltaforge/${version}/deltaforge-${version}.pom"/>
    <zip basedir="${dist}/../examples/src/main/java"
        destfile="${group}/deltaforge-examples/${version}/deltaforge-examples-${version}-sources.jar"/>
    <checksum algorithm="SHA-1" fileext=".sha1"><fileset dir="${group}"/></checksum>
    <delete dir="${staged}"/>
    <touch file="${dist}/target/maven.built"/>
  </target>

  <!-- A link to a file that only a checkout has becomes that file's path. -->
  <target name="pages">
    <delete dir="${pages}"/>
    <copy todir="${pages}" preservelastmodified="true">
      <fileset dir="${dist}/.." includes="README.md,CHANGELOG.md,docs/**"/>
    </copy>
    <unlink files="*.md" root=""/>
    <unlink files="docs/*.md" root="\.\./"/>
    <unlink files="docs/*/*.md" root="\.\./\.\./"/>
  </target>

  <macrodef name="unlink">
    <attribute name="files"/>
    <attribute name="root"/>
    <sequential>
      <replaceregexp flags="g" encoding="UTF-8" replace="\1 (`\2` in the source)"
          match="\[([^\[\]]*)]\(@{root}(?!docs/|README.md|CHANGELOG.md|LICENSE)([^)#:]+)(#[^)]*)?\)">
        <fileset dir="${pages}" includes="@{files}"/>
      </replaceregexp>
    </sequential>
  </macrodef>

  <!-- Not compressed: jars are already. -->
  <target name="archive" depends="pages">
    <tar destfile="${dist}/target/deltaforge-${project.version}.tar" longfile="posix">
      <tarfileset dir="${home}" prefix="deltaforge" includes="LICENSE,lib/*/*.jar,lib/*/*.options,maven/**"/>
      <tarfileset dir="${pages}" prefix="deltaforge"/>
      <tarfileset dir="${dist}/.." prefix="deltaforge" includes="python/*.toml,python/src/*/*.py,python/src/*/py.typed"/>
      <tarfileset dir="${dist}" prefix="deltaforge" includes="chart/**"/>
      <tarfileset dir="${home}" prefix="deltaforge" includes="deltaforge" filemode="755"/>
    </tar>
  </target>

  <target name="stage">
    <delete dir="${staged}"/>
    <mkdir dir="${staged}"/>
    <copy todir="${staged}" flatten="true" preservelastmodified="true">
      <restrict>
        <path refid="maven.runtime.classpath"/>
        <name name="*.jar"/>
      </restrict>
    </copy>
  </target>

  <!-- A jar is replaced and never rewritten, because a running JVM may have it open. -->
  <macrodef name="publish">
    <attribute name="folder"/>
    <sequential>
      <mkdir dir="${lib}/@{folder}"/>
      <delete>
        <fileset dir="${lib}/@{folder}">
          <different targetdir="${staged}" ignoreFileTimes="false" ignoreContents="true"/>
        </fileset>
      </delete>
      <move todir="${lib}/@{folder}" preservelastmodified="true">
        <fileset dir="${staged}"><present present="srconly" targetdir="${lib}/@{folder}"/></fileset>
      </move>
      <delete dir="${staged}"/>
      <touch file="${dist}/target/@{folder}.built"/>
    </sequential>
  </macrodef>
</project>
