package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.protocol.Mode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Between {@code deploy} and the cutover, the live job gets what it would get alone. */
class WaitingJobTest {
  private static final String ZIP = "record Row(String id, Optional<Long> zipCode) {}";

  private ChangingStore site;

  @BeforeEach
  void open(@TempDir Path folder) {
    site = new ChangingStore(folder);
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void aMemberFillsTheFieldOfEachJobThatSpellsItInSomeCase() {
    start(ZIP, "{'id':'a'}");
    site.deploy(ZIP.replace("zipCode", "zipcode"));
    site.submit("{'id':'a','zipcode':1}", "{'id':'b','zipCode':2}", "{'id':'c','ZIPCODE':3}");

    assertThat(liveTable())
        .containsExactly(
            "{'id':'a','zipCode':1}", "{'id':'b','zipCode':2}", "{'id':'c','zipCode':3}");
    site.build(() -> {});
    assertThat(site.table())
        .containsExactly(
            "{'id':'a','zipcode':1}", "{'id':'b','zipcode':2}", "{'id':'c','zipcode':3}");
  }

  @Test
  void twoFieldsOfOneJobStayApartOnceItIsLive() {
    start(ZIP, "{'id':'a'}");
    site.deploy("record Row(String id, Optional<Long> zipCode, Optional<Long> zipcode) {}");
    site.build(() -> {});
    site.submit("{'id':'a','zipcode':1}");

    assertThat(liveTable()).containsExactly("{'id':'a','zipCode':null,'zipcode':1}");
  }

  @Test
  void theLiveJobSaysWhetherLetterCaseCounts() {
    start(ZIP, "{'id':'a'}", "{'id':'b'}");
    site.deploy("@dev.deltaforge.api.input.CaseSensitive " + ZIP);
    site.submit("{'id':'a','zipcode':1}", "{'id':'b','Deleted':true}");

    assertThat(liveTable()).containsExactly("{'id':'a','zipCode':1}");
  }

  @Test
  void aWaitingJobMayVouchForCsv() {
    start("record Row(String id, long n) {}", "{'id':'used','n':5}");
    site.deployUnchecked(
        "@dev.deltaforge.api.input.TrustedCsv record Row(String id, long n) {}", "");
    site.submitCsv("Year,2027", "id,n", "total,3");

    assertThat(liveTable()).contains("{'id':'total','n':3}");
  }

  @Test
  void aWaitingJobMayDeclareTheDecimalMark() {
    start("record Row(String id, long n) {}", "{'id':'a','n':5}");
    String mark = "dev.deltaforge.api.input.DecimalMark";
    site.deployUnchecked(
        "@%s(%<s.Mark.POINT) record Row(String id, long n) {}".formatted(mark), "");
    site.submitCsv("id;n", "a;1,250");

    assertThat(liveTable()).containsExactly("{'id':'a','n':1250}");
  }

  @Test
  void aNewFieldDoesNotHideTheLiveJobsMarker() {
    start("record Row(String id) {}", "{'id':'a'}", "{'id':'b'}");
    site.deploy("record Row(String id, Optional<Boolean> Deleted) {}");
    site.submit("{'id':'b','Deleted':true}");

    assertThat(liveTable()).containsExactly("{'id':'a'}");
  }

  @Test
  void aDecimalKeepsItsScaleForTheJobThatWidensItsField() {
    start("record Row(String id, int n) {}", "{'id':'a','n':1}");
    site.deploy("record Row(String id, BigDecimal n) {}");
    site.submit("{'id':'a','n':100.00}");

    assertThatThrownBy(() -> site.submit("{'id':'a','n':100.5}"))
        .hasMessageContaining("32-bit integer");
    assertThat(liveTable()).containsExactly("{'id':'a','n':100}");
    site.build(() -> {});
    assertThat(site.table()).singleElement().asString().contains("100.00");
  }

  @Test
  void wholeNumbersInCsvAreCheckedWhileADecimalWaits() {
    start("record Row(String id, long n) {}", "{'id':'a','n':1}");
    site.deploy("record Row(String id, BigDecimal n) {}");

    assertThatThrownBy(() -> site.submitCsv("id,n", "a,12.000")).hasMessageContaining("thousands");
    assertThatThrownBy(() -> site.submitCsv("id,n", "a,1.23457E+11"))
        .hasMessageContaining("rounded");
    site.submitCsv("id,n", "a,100.00");
    assertThat(liveTable()).containsExactly("{'id':'a','n':100}");
    site.build(() -> {});
    assertThat(site.table()).singleElement().asString().contains("100.00");
  }

  @Test
  void oneColumnOfCsvDoesNotServeTwoJobsFieldsOfDifferentTypes() {
    start("record Row(String id, Optional<String> n) {}", "{'id':'a'}");
    site.deploy("record Row(String id, Optional<Double> N) {}");

    assertThatThrownBy(() -> site.submitCsv("id,n", "a,NA"))
        .hasMessageContaining("different types");
    site.submitCsv("id,n,N", "a,NA,NA");
    assertThat(liveTable()).containsExactly("{'id':'a','n':'NA'}");
  }

  @Test
  void aLaterJobMayWidenThatFieldInAnotherWay() {
    start("record Row(String id, int n) {}", "{'id':'a','n':1}");
    site.deploy("record Row(String id, BigDecimal n) {}");
    site.submit("{'id':'a','n':100.00}");
    site.deploy("record Row(String id, double n) {}");
    site.build(() -> {});

    assertThat(liveTable()).containsExactly("{'id':'a','n':100.0}");
  }

  private void start(String types, String... lines) {
    site.deploy(types);
    site.submit(lines);
    site.run();
  }

  private List<String> liveTable() {
    site.run(new Deployments(site.store).publisher().orElseThrow(), Mode.INCREMENTAL);
    return site.table();
  }
}
