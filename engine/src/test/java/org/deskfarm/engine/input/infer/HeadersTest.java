package org.deskfarm.engine.input.infer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.engine.input.scan.Records.DEFAULTS;
import static org.deskfarm.engine.input.scan.Records.fetched;
import static org.deskfarm.engine.input.scan.Records.plainRows;

import java.io.IOException;
import java.util.List;
import org.deskfarm.api.Column;
import org.deskfarm.engine.input.scan.Readers;
import org.deskfarm.engine.input.scan.Records;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No row is lost to being taken for a header, and no header is taken for a row. */
class HeadersTest {
  private static final TextOptions HAS_HEADER = TextOptions.newBuilder().setHasHeader(true).build();
  private static final TextOptions ID_AND_PAID =
      TextOptions.newBuilder().addColumns("id").addColumns("paid").build();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,10\n2,20\n",
        "1,10\n",
        "north,2024-05-07\nsouth,2024-05-08\n",
        "P001,roof\nP002,pipe\n",
        "al,al@example.org\nbo,b.o@mail.example.org\n",
        "https://example.org/a,roof\nhttp://example.org/b?c=d,pipe\n",
        "0f8fad5b-d9cb-469f-a165-70867728950e,roof\n7c9e6679-7425-40de-944b-e07fc1f90ae7,pipe\n",
        "alice,london\nbob,paris\ncarol,london\n",
        "NA,\"1,250.00\"\n2,3\n"
      })
  void aFirstRowOfDataIsRefused(String text) throws IOException {
    assertThatThrownBy(() -> plainRows(DEFAULTS, fetched("/a.csv", text)))
        .hasMessageContainingAll("/a.csv, line 1", "looks like data", "--columns");
    assertThat(plainRows(ID_AND_PAID, fetched("/a.csv", text))).hasSize((int) text.lines().count());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,paid\n1,10\n",
        "name,city\nalice,london\n",
        "e-mail,url\nal@example.org,https://example.org\n",
        ",paid\n0,10\n",
        "origin,12,24\n2019,100,180\n",
        "deductible,1000,2500\n17,95,80\n",
        "origin,1,2,3\n2019,2,3,3\n",
        "age,2023,2024\n17,1200,2600\n",
        "q1,q2\n5,6\n"
      })
  void ordinaryHeadersPass(String text) throws IOException {
    assertThat(plainRows(DEFAULTS, fetched("/a.csv", text))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "unknown,1000,2500\n17,1200,2600\n23,900,3100\n",
        "unknown,2019,2021\n17,2018,2022\n23,2020,2020\n",
        "unknown,105,152,171,183,187\n17,120,161,190,204,209\n",
        "unknown,100,200,300\n17,150,300,450\n",
        "unknown,1,2,3\n17,2,3,4\n45,1,1,5\n23,2,2,1\n",
        "unknown,1,2,3,4,5\n17,2,3,4,5,6\n45,1,1,2,3,3\n",
        "prior_year,1\n2019,2\n2020,1\n",
        "Prior,10,20,30\n2019,11,22,33\n2020,12,24,36\n",
        "<1 year,0.0041,0.0035\n1,0.0032,0.0051\n2,0.0027,0.0022\n",
        "Prior year,10,20\n2019,11,25\n2020,12,21\n",
        "day,310.25\n1,120.50\n2,95.10\n",
        "no,10,20\n1,11,25\n2,12,21\n1,9,30\n",
        "100231,no,523.10\n100232,1,310.25\n100233,2,95.10\n",
        "Prior,10,20\n2019,11,25\n2020,12,21\n",
        "new,1000,2500\n1,1200,2600\n2,900,3100\n",
        "no,2500\n100,1200\n250,3100\n100,900\n"
      })
  void aSeriesLikeThoseBeneathItIsNoSureHeader(String text) {
    assertThatThrownBy(() -> plainRows(DEFAULTS, fetched("/a.csv", text)))
        .hasMessageContainingAll("looks like data", "--has-header");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "origin,12,24,36\n2019,10,20,30\n2020,11,22,33\n",
        "AY,12,24,36\n2019,10,20,30\n2020,14,25,\n2021,13,,\n",
        "UWY,6,18,30\n2021,10,20,30\n2020,7,19,22\n2019,9,21,26\n",
        "origin,12,24\n2019,14,25\n2020,11,\n",
        "respondent,1,2,3\n1,2,3,4\n2,1,1,5\n3,5,2,2\n",
        """
        respondent,1,2,3
        11,2,3,4
        14,1,1,5
        15,5,2,2
        19,1,2,3
        20,4,4,1
        27,3,1,3
        31,2,2,2
        32,5,1,4
        40,1,3,2
        """,
        "year,1\n2019,2\n2020,1\n",
        "Issue Age,1,2,3,4,5\n20,1,1,2,3,3\n25,2,3,3,4,4\n30,2,3,4,4,5\n"
      })
  void periodsBesideTheNameOfWhatCountsTheRowsAreAHeader(String text) throws IOException {
    assertThat(plainRows(DEFAULTS, fetched("/a.csv", text)))
        .hasSize((int) text.lines().count() - 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"al,bath\n", "Meier;Bonn\r\n"})
  void aLoneRowOfWordsIsNotTakenForAnEmptyTable(String text) {
    assertThatThrownBy(() -> plainRows(DEFAULTS, fetched("/a.csv", text)))
        .hasMessageContaining("--has-header");
  }

  @Test
  void unitsMayAllBeDashesUnlessTheRecordsHaveThemToo() throws IOException {
    String text = "kind,paid,ratio\n,-,-\nroof,10,0.5\npipe,25,0.7\n";
    assertThatThrownBy(() -> plainRows(DEFAULTS, fetched("/a.csv", text)))
        .hasMessageContainingAll("units", "--skip-prefix");
    assertThat(plainRows(DEFAULTS, fetched("/a.csv", text + "fire,-,0.1\n"))).hasSize(4);
  }

  @Test
  void aHeaderOfOtherNamesIsNoRecordOfTheDeclaredColumns() throws IOException {
    String rows = "1,10\n2,20\n3,35\n";
    assertThatThrownBy(() -> plainRows(ID_AND_PAID, fetched("/a", "Claim No,Amount\n" + rows)))
        .hasMessageContainingAll("line 1", "--skip-rows 1", "--allow lookalikes");
    var allowed = ID_AND_PAID.toBuilder().addAllowed("lookalikes").build();
    assertThat(plainRows(allowed, fetched("/a", "Claim No,Amount\n" + rows))).hasSize(4);
    assertThat(plainRows(ID_AND_PAID, fetched("/a", "id,paid\n" + rows))).hasSize(3);
    assertThat(plainRows(ID_AND_PAID, fetched("/a", ",unknown\n" + rows))).hasSize(4);
    assertThat(plainRows(ID_AND_PAID, fetched("/a", "7,unknown\n" + rows))).hasSize(4);
  }

  @Test
  void butNotBesideFiguresThatNameNoColumns() throws IOException {
    var columns = DEFAULTS.toBuilder().addAllColumns(List.of("a", "b", "c", "d")).build();
    String rows =
        "12 High St,N1 4AB,7002,900\n7 Mill Lane,LS6 2QT,7003,113\n3 Hill,M4 1AA,7004,20\n";
    assertThat(plainRows(columns, fetched("/a", "Rose Cottage,TBC,7001,25104\n" + rows)))
        .hasSize(4);
    assertThat(plainRows(columns, fetched("/a", "Rose Cottage,TBC,,1200.50\n" + rows))).hasSize(4);
    assertThatThrownBy(() -> plainRows(columns, fetched("/a", "House,Code,2023,2024\n" + rows)))
        .hasMessageContaining("--skip-rows 1");
  }

  @Test
  void wordsAboveCodesCountAsThoseAboveFiguresDo() throws IOException {
    var columns = DEFAULTS.toBuilder().addAllColumns(List.of("id", "line", "paid", "open")).build();
    String sas = "C0,motor,.,.\nC1,home,10,5\nC2,pet,20,7\nC3,home,35,1\n";
    assertThat(plainRows(columns, fetched("/a", sas))).hasSize(4);
    String german = "Schaden,Sparte,Betrag,Offen\nC1,home,10,ja\nC2,pet,20,ja\nC3,home,35,nein\n";
    assertThatThrownBy(() -> plainRows(columns, fetched("/a", german)))
        .hasMessageContaining("--skip-rows 1");
  }

  @Test
  void aMinusInANameIsNoLayout() throws IOException {
    try (var rows = Inference.rows(fetched("/a", "pv_-100,Q-1\n1,2\n"), DEFAULTS)) {
      assertThat(rows.has(Column.named("pv_100"))).isFalse();
      assertThat(rows.has(Column.named("PV-100"))).isTrue();
      assertThat(rows.has(Column.named("q1"))).isTrue();
    }
  }

  @Test
  void aHeaderThatLooksLikeDataCanBeDeclared() throws IOException {
    String text = "region,2023,2024\nnorth,1,2\n";
    assertThatThrownBy(() -> plainRows(DEFAULTS, fetched("/a.csv", text)))
        .hasMessageContaining("--has-header");
    assertThat(plainRows(HAS_HEADER, fetched("/a.csv", text))).containsExactly("north|1|2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Claims at 31 May,", ",Claims", "Claims,Printed today"})
  void aTitleIsRefused(String title) {
    assertThatThrownBy(() -> plainRows(DEFAULTS, fetched("/a.csv", title + "\nid,paid\n1,10\n")))
        .hasMessageContainingAll("title", "--skip-rows");
  }

  @Test
  void aFirstRowWhoseValueComesBackFarDownIsRefused() throws IOException {
    String text = "Al,Bath\n" + "Bo,York\n".repeat(100) + "Cy,Bath\n";
    assertThatThrownBy(() -> plainRows(DEFAULTS, fetched("/a", text)))
        .hasMessageContainingAll("line 1", "looks like data", "--columns", "--has-header");
    assertThatThrownBy(() -> plainRows(DEFAULTS, Records.unjudged(text)))
        .hasMessageContainingAll("line 102", "looks like data", "--columns", "--has-header");
    assertThat(plainRows(HAS_HEADER, fetched("/a", text))).hasSize(101);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "word,kind|cat,noun|word,noun",
        "Name,City|Bo,York|Name,City\nCy,Hull",
        "Name,Age|Bo,7|Name,8"
      })
  void anOrdinaryNameMayComeBack(String parts) throws IOException {
    String[] lines = parts.split("\\|", -1);
    String text = lines[0] + "\n" + (lines[1] + "\n").repeat(100) + lines[2];
    assertThat(plainRows(DEFAULTS, fetched("/a", text))).hasSize(101);
  }

  @Test
  void aFirstRowThatNothingShowsToBeAHeaderIsRefused() {
    assertThatThrownBy(() -> plainRows(DEFAULTS, fetched("/a", "al,bath\nbo,york\ncy,hull\n")))
        .hasMessageContaining("--columns");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"1\",10,\n\"2\",20,\n",
        "\"17\",10,\n\"4\",20,\n",
        "\"north\",10,\n\"south\",20,\n",
        "\"1\",\"10\",\n\"2\",\"20\",\n"
      })
  void rowNamesOfRAreNotTakenForTheFirstColumn(String rows) throws IOException {
    String text = "\"paid\",\"closed\"\n" + rows;
    assertThatThrownBy(() -> plainRows(HAS_HEADER, fetched("/a.csv", text)))
        .hasMessageContainingAll("as R's does", "--allow trailing");

    var trailing = HAS_HEADER.toBuilder().addAllowed("trailing").build();
    assertThat(plainRows(trailing, fetched("/a.csv", text))).last().asString().endsWith("|20");
    var named =
        TextOptions.newBuilder().setSkipRows(1).addAllColumns(List.of("n", "paid", "closed"));
    assertThat(plainRows(named.build(), fetched("/a.csv", text)))
        .hasSize(2)
        .last()
        .asString()
        .endsWith("|20|");
  }

  @Test
  void norAreRowNamesWithNoQuotes() {
    assertThatThrownBy(
            () -> plainRows(HAS_HEADER, fetched("/a.csv", "paid,closed\n1,10,\n2,20,\n")))
        .hasMessageContaining("as R's does");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1,10,\n2,20,\n", "\"P1\",10,\n\"P1\",20,\n", "\"71\",\"10\",\n\"72\",\"20\",\n"})
  void otherRowsMayEndWithADelimiter(String rows) throws IOException {
    assertThat(plainRows(DEFAULTS, fetched("/a.csv", "\"id\",\"paid\"\n" + rows))).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "paid,closed\nnorth,10,\nsouth,20,\n",
        "\"kind\",\"closed\"\n\"17\",\"roof\",\n\"4\",\"pipe\",\n"
      })
  void norAreRowNamesThatDoNotCount(String text) throws IOException {
    assertThatThrownBy(() -> plainRows(HAS_HEADER, fetched("/a.csv", text)))
        .hasMessageContainingAll("line 2", "as R's does", "--allow trailing");
    assertThat(
            plainRows(
                HAS_HEADER.toBuilder().addAllowed("trailing").build(), fetched("/a.csv", text)))
        .hasSize(2);
  }

  @Test
  void thoseThatNothingShowsCanBeGivenAName() throws IOException {
    var named = TextOptions.newBuilder().setSkipRows(1).addAllColumns(List.of("n", "id", "closed"));

    assertThat(plainRows(named.build(), fetched("/a.csv", "id,closed\n3,30,\n4,40,\n")))
        .containsExactly("3|30|", "4|40|");
  }

  @Test
  void norAreRowNamesUnderTheNameOfAKey() {
    assertThatThrownBy(() -> plainRows(HAS_HEADER, fetched("/a.csv", "id,closed\n1,10,\n2,20,\n")))
        .hasMessageContaining("as R's does");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Makler,Ort|al,bath|bo,york",
        "Broker,Underwriter|Marsh,Smith|Aon,Jones",
        "makler,ort|Al,Bath|Bo,York",
        "makler,akte|al,K-7|bo,K-8"
      })
  void aHeaderOfWordsIsShownByItsForm(String lines) throws IOException {
    assertThat(plainRows(DEFAULTS, fetched("/a", lines.replace('|', '\n')))).hasSize(2);
  }

  @Test
  void orByValuesThatRecurBeneathIt() throws IOException {
    String rows = "al,bath\nbo,york\n".repeat(10);
    assertThat(plainRows(DEFAULTS, fetched("/a", "makler,ort\n" + rows))).hasSize(20);
    assertThatThrownBy(
            () -> plainRows(DEFAULTS, fetched("/a", "cy,hull\n" + rows.repeat(200) + "di,hull")))
        .hasMessageContaining("--columns");
  }

  @Test
  void quotedNumbersUnderABareHeaderAreNotRs() throws IOException {
    assertThat(plainRows(DEFAULTS, fetched("/a.csv", "id,paid\n\"71\",10,\n\"72\",20,\n")))
        .containsExactly("71|10", "72|20");
  }

  @Test
  void aJobsOutputOfWordsAloneNeedsItsColumns() {
    assertThatThrownBy(
            () -> plainRows(DEFAULTS, fetched("/out/part-00000", "al\tbath\nbo\tyork\n")))
        .hasMessageContaining("--output-columns");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,\"a, b\"\n2,c\n",
        "1\ta, b\n2\tc\n",
        "1,\"a, b\"\t\n2,c\t\n",
        "1\ta, b\t\n2\tc\t\n",
        "id,paid\n1,\"a, b\"\n2,c\n"
      })
  void declaredColumnsFitAnyOutput(String text) throws IOException {
    assertThat(plainRows(DEFAULTS, fetched("/out/part-00000", text, ID_AND_PAID)))
        .containsExactly("1|a, b", "2|c");
  }

  @Test
  void oneDeclaredColumnIsTheWholeLine() throws IOException {
    var word = TextOptions.newBuilder().addColumns("word").build();
    assertThat(plainRows(word, fetched("/a", "a,b\t\nword\t\n"))).containsExactly("a,b", "word");
  }

  @Test
  void filesThatAreReadByPlaceMustHaveOneHeader() throws IOException {
    assertThat(
            plainRows(DEFAULTS, fetched("/a", "id,paid\n1,2\n"), fetched("/b", "ID;Paid;\n3;4\n")))
        .containsExactly("1|2", "3|4");
    assertThatThrownBy(
            () ->
                plainRows(
                    DEFAULTS, fetched("/a", "id,paid\n1,2\n"), fetched("/b", "paid,id\n4,3\n")))
        .hasMessageContainingAll("/a", "/b", "--csv-columns");
  }

  @Test
  void aFileOfOneRowMustBeTheJobsHeader() throws IOException {
    var readers = new Readers(RecordKind.CSV_ROWS, DEFAULTS, new Inference());
    List<Column> named = List.of(Column.named("id"), Column.named("optional"));
    readers.rows(fetched("/a", "id,paid\n"), named).close();
    readers.rows(fetched("/a", ""), named).close();
    assertThatThrownBy(() -> readers.rows(fetched("/a", "Export failed\n"), named))
        .hasMessageContaining("there is no column \"id\"");
    assertThatThrownBy(() -> readers.rowsWith(fetched("/a", "id,paid\n"), named))
        .hasMessageContaining("there is no column \"optional\"");
  }

  @Test
  void headersOfJoinedFilesAreLeftOutUnlessTheyDiffer() throws IOException {
    String joined = "id,paid\n1,10\nid,paid\n2,20\n\uFEFF\"ID\",\"Paid\"\n3,30\n";
    assertThat(plainRows(DEFAULTS, fetched("/a", joined))).containsExactly("1|10", "2|20", "3|30");
    assertThatThrownBy(() -> plainRows(DEFAULTS, fetched("/a", joined + "paid,id\n40,4\n")))
        .hasMessageContaining("line 7: the row repeats the header");
    assertThatThrownBy(() -> plainRows(DEFAULTS, fetched("/a", "id\n1\nid\n2\n")))
        .hasMessageContaining("repeats the header");
  }

  @Test
  void scriptsGetDeclaredDatesAndNumbersInOneSpelling() throws IOException {
    var german = TextOptions.newBuilder().setDecimalMark(",").setDateFormat("dd.MM.yyyy").build();
    assertThat(
            plainRows(
                DEFAULTS,
                fetched(
                    "/a",
                    "day;paid;note\n7.5.2024;1.250;v1.2\n08.05.2024 13:05;(0,50);a, b\n",
                    german),
                fetched("/b", "day,paid,note\n2024-05-09,1.250,\n")))
        .containsExactly(
            "2024-05-07|1250|v1.2", "2024-05-08 13:05|-0.50|a, b", "2024-05-09|1.250|");
    var digits = TextOptions.newBuilder().setDateFormat("ddMMyyyy").addDateColumns("day").build();
    assertThat(plainRows(digits, fetched("/a", "id,day\n10101999,07052024\n5,\n")))
        .containsExactly("10101999|2024-05-07", "5|");
  }
}
