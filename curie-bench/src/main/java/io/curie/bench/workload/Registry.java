package io.curie.bench.workload;

import io.curie.bench.run.Load;
import io.curie.bench.run.Run;
import io.curie.protocol.Condition;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates the records and requests of a synthetic case registry. Thread-safe. */
public final class Registry {
  static final FieldPath POSTCODE = FieldPath.of("postcode");
  static final FieldPath STATUS = FieldPath.of("status");
  static final FieldPath DISEASE = FieldPath.of("disease");
  private static final FieldPath PATIENT_ID = FieldPath.of("patient_id");
  static final FieldPath ONSET_DATE = FieldPath.of("onset_date");
  private static final FieldPath SYMPTOMS = FieldPath.of("symptoms");
  private static final FieldPath CONTACT_COUNT = FieldPath.of("contact_count");
  private static final FieldPath NOTES = FieldPath.of("notes");

  /** The short texts, then the notes. */
  public static final List<FieldPath> TEXT_FIELDS =
      FieldPath.parseAll(
          List.of(
              "given_name",
              "family_name",
              "street",
              "city",
              "phone",
              "email",
              "occupation",
              "employer",
              "clinic",
              "clinician",
              "laboratory",
              "specimen",
              "test_result",
              "exposure",
              "travel",
              "treatment",
              "notes"));

  static final String POSTCODE_INDEX = "by_postcode_status";
  private static final String PATIENT_INDEX = "by_patient";
  private static final String DISEASE_INDEX = "by_disease_status_onset";

  private static final String KEY_PREFIX = "case-";

  /** The case with the most accesses, if the benchmark has several processes. */
  public static final String HOTTEST_KEY = getKey(0);

  private static final int FIELD_COUNT = 24;
  private static final int SHORT_TEXT_LENGTH = 30;
  private static final int BYTES_WITHOUT_NOTES = 848;
  private static final int RECORDS_PER_POSTCODE = 1000;
  private static final double POSTCODE_EXPONENT = 0.9;
  private static final int PAGE_SIZE = 100;
  private static final int MULTI_GET_SIZE = 10;
  private static final int RANGE_DAYS = 30;

  /** Of each six consecutive cases, one patient has one, one has two and one has three. */
  private static final int[] PATIENT_OFFSETS = {0, 1, 1, 2, 2, 2};

  static final Value OPEN = Value.of("open");

  private static final List<Value> STATUSES =
      List.of(OPEN, Value.of("closed"), Value.of("recovered"), Value.of("transferred"));
  private static final List<Value> DISEASES = listValues(40, index -> "disease-" + index);
  private static final List<Value> SYMPTOM_NAMES = listValues(16, index -> "symptom-" + index);
  private static final List<Value> DATES =
      listValues(730, day -> LocalDate.of(2024, 1, 1).plusDays(day).toString());

  private final String table;
  private final Mix mix;
  private final boolean hasUniformKeys;
  private final int notesLength;
  private final CasePopulation population;
  private final List<Value> postcodes;
  private final Zipf postcodeRanks;

  public Registry(String table, long seed, WorkloadOptions options) {
    this.table = table;
    mix = new Mix(options.mix);
    notesLength = Math.max(0, options.recordBytes - BYTES_WITHOUT_NOTES);
    population =
        new CasePopulation(options.recordCount, options.getProcess(), new SplittableRandom(~seed));
    hasUniformKeys = options.hasUniformKeys;
    int postcodeCount = Math.max(10, options.recordCount / RECORDS_PER_POSTCODE);
    postcodes = listValues(postcodeCount, rank -> Integer.toString(30_000 + rank));
    postcodeRanks = new Zipf(postcodeCount, POSTCODE_EXPONENT);
  }

  static void defineIndexes(Run run) throws IOException, InterruptedException {
    run.defineIndex(POSTCODE_INDEX, List.of(POSTCODE, STATUS));
    run.defineIndex(PATIENT_INDEX, List.of(PATIENT_ID));
    run.defineIndex(DISEASE_INDEX, List.of(DISEASE, STATUS, ONSET_DATE));
  }

  static String getKey(int id) {
    return KEY_PREFIX + id;
  }

  CasePopulation getPopulation() {
    return population;
  }

  /** Returns edits that produce {@code body}, with one for each value of a conflict. */
  static List<FieldEdit> listEdits(RecordBody body) {
    List<FieldEdit> edits = new ArrayList<>();
    for (Map.Entry<String, Value> member : body.fields().members().entrySet()) {
      FieldPath path = FieldPath.of(member.getKey());
      Value value = member.getValue();
      List<RecordBody.Candidate> candidates = body.conflicts().get(path);
      if (path.equals(SYMPTOMS)) {
        edits.add(new FieldEdit.EditElements(path, value.asList(), List.of()));
      } else if (path.equals(CONTACT_COUNT)) {
        edits.add(new FieldEdit.Increment(path, value.asLong()));
      } else if (candidates == null) {
        edits.add(new FieldEdit.SetValue(path, value));
      } else {
        candidates.forEach(candidate -> edits.add(new FieldEdit.SetValue(path, candidate.value())));
      }
    }
    return edits;
  }

  /** Checks a read of a case that all processes edit, but that none deletes. */
  @Nullable String findSharedCaseFault(Request request, Response response) {
    if (!(request instanceof Request.Get get)
        || Cohort.isMember(get.key())
        || !population.isShared(parseId(get.key()))) {
      return null;
    }
    // The set of symptoms is absent when it is empty.
    return response instanceof Response.Found found
            && found.record().decodeBody().fields().members().size() >= FIELD_COUNT - 1
        ? null
        : get.key() + " is absent, or lacks a field";
  }

  static int parseId(String key) {
    return Integer.parseInt(key, KEY_PREFIX.length(), key.length(), 10);
  }

  /** Draws an operation of the mix. Its signature is that of a {@link Load.Source}. */
  public Request createRequest(int site, RandomGenerator random) {
    return createRequest(mix, hasUniformKeys, random);
  }

  /** Returns whether {@code request} finds the cases of a patient. */
  public static boolean isLookup(Request request) {
    return request instanceof Request.Query query && query.index().equals(PATIENT_INDEX);
  }

  /** Returns a source of the operations in {@code mixTerms}, which {@code --mix} describes. */
  public Load.Source createSource(List<String> mixTerms) {
    var selectedMix = new Mix(mixTerms);
    return (_, random) -> createRequest(selectedMix, hasUniformKeys, random);
  }

  Load.Source createUniformSource() {
    return (_, random) -> createRequest(mix, true, random);
  }

  private Request createRequest(Mix mix, boolean isUniform, RandomGenerator random) {
    return switch (mix.drawOperation(random)) {
      case CREATE -> createCase(population.allocateCase(), random);
      case DELETE ->
          new Request.DeleteRecord(table, getKey(population.drawDeletedCase(random)), null, null);
      case INDEXED_EDIT -> editIndexedField(population.drawCase(isUniform, random), random);
      case EDIT -> createUpdate(population.drawCase(isUniform, random), drawEdits(random));
      case READ -> new Request.Get(table, drawKey(isUniform, random), null);
      case POSTCODE_PAGE ->
          createQuery(POSTCODE_INDEX, matchOpenCases(drawPostcode(random)), Order.ANY);
      case PATIENT_PAGE ->
          createQuery(
              PATIENT_INDEX,
              matchValue(PATIENT_ID, getPatientId(population.drawCase(isUniform, random))),
              Order.ANY);
      case COUNT ->
          random.nextBoolean()
              ? new Request.Count(
                  table, POSTCODE_INDEX, matchValue(POSTCODE, drawPostcode(random)), STATUS)
              : new Request.Count(
                  table, DISEASE_INDEX, matchValue(DISEASE, draw(DISEASES, random)), STATUS);
      case MULTI_GET ->
          new Request.MultiGet(
              table,
              Stream.generate(() -> drawKey(isUniform, random)).limit(MULTI_GET_SIZE).toList(),
              null);
      case RANGE_PAGE -> createRangeQuery(random);
      case ORDERED_PAGE -> createQuery(DISEASE_INDEX, drawOpenDisease(random), Order.DESCENDING);
      case GROUPED_COUNT -> new Request.Count(table, DISEASE_INDEX, Where.ALL, DISEASE);
    };
  }

  public Request.UpdateRecord createCase(int id, RandomGenerator random) {
    List<FieldEdit> edits = new ArrayList<>(FIELD_COUNT);
    edits.add(new FieldEdit.SetValue(POSTCODE, drawPostcode(random)));
    edits.add(new FieldEdit.SetValue(STATUS, getStatus(population.drawInitialStatus(id, random))));
    edits.add(new FieldEdit.SetValue(DISEASE, draw(DISEASES, random)));
    edits.add(new FieldEdit.SetValue(PATIENT_ID, getPatientId(id)));
    edits.add(new FieldEdit.SetValue(ONSET_DATE, draw(DATES, random)));
    edits.add(new FieldEdit.EditElements(SYMPTOMS, drawDistinct(SYMPTOM_NAMES, random), List.of()));
    edits.add(new FieldEdit.Increment(CONTACT_COUNT, random.nextInt(1, 10)));
    TEXT_FIELDS.forEach(field -> edits.add(editText(field, random)));
    return createUpdate(id, edits);
  }

  Request.UpdateRecord createUpdate(int id, List<FieldEdit> edits) {
    return new Request.UpdateRecord(
        table, getKey(id), new Update(edits, false, null, Requirement.NONE), null);
  }

  FieldEdit.SetValue editStatus(int id, RandomGenerator random) {
    return new FieldEdit.SetValue(STATUS, getStatus(population.drawNextStatus(id, random)));
  }

  private FieldEdit editText(FieldPath field, RandomGenerator random) {
    int length = field.equals(NOTES) ? notesLength : SHORT_TEXT_LENGTH;
    return new FieldEdit.SetValue(field, Value.of(Text.generate(length, random)));
  }

  private Request editIndexedField(int id, RandomGenerator random) {
    FieldEdit edit =
        switch (random.nextInt(10)) {
          case 0 -> new FieldEdit.SetValue(DISEASE, draw(DISEASES, random));
          case 1 -> new FieldEdit.SetValue(ONSET_DATE, draw(DATES, random));
          case 2, 3 -> new FieldEdit.SetValue(POSTCODE, drawPostcode(random));
          default -> editStatus(id, random);
        };
    return createUpdate(id, List.of(edit));
  }

  int drawCase(RandomGenerator random) {
    return population.drawCase(hasUniformKeys, random);
  }

  /** Draws edits of one to three texts, of the set or of the counter. */
  List<FieldEdit> drawEdits(RandomGenerator random) {
    return switch (random.nextInt(5)) {
      case 0 -> List.of(new FieldEdit.Increment(CONTACT_COUNT, random.nextInt(1, 4)));
      case 1 -> {
        List<Value> symptom = List.of(draw(SYMPTOM_NAMES, random));
        yield List.of(
            random.nextBoolean()
                ? new FieldEdit.EditElements(SYMPTOMS, symptom, List.of())
                : new FieldEdit.EditElements(SYMPTOMS, List.of(), symptom));
      }
      default ->
          drawDistinct(TEXT_FIELDS, random).stream().map(field -> editText(field, random)).toList();
    };
  }

  private Request createRangeQuery(RandomGenerator random) {
    int firstDay = random.nextInt(DATES.size() - RANGE_DAYS);
    Where where =
        drawOpenDisease(random)
            .andRange(ONSET_DATE.toString(), DATES.get(firstDay), DATES.get(firstDay + RANGE_DAYS));
    return createQuery(DISEASE_INDEX, where, Order.ASCENDING);
  }

  private static Where drawOpenDisease(RandomGenerator random) {
    return matchValue(DISEASE, draw(DISEASES, random)).and(STATUS, new Condition.Equal(OPEN));
  }

  private Request createQuery(String index, Where where, Order order) {
    return new Request.Query(table, index, where, order, PAGE_SIZE, null, null);
  }

  private String drawKey(boolean isUniform, RandomGenerator random) {
    return getKey(population.drawCase(isUniform, random));
  }

  private Value drawPostcode(RandomGenerator random) {
    return postcodes.get(postcodeRanks.drawRank(random));
  }

  static Where matchOpenCases(Value postcode) {
    return matchValue(POSTCODE, postcode).and(STATUS, new Condition.Equal(OPEN));
  }

  private static Where matchValue(FieldPath field, Value value) {
    return new Where(Map.of(field, new Condition.Equal(value)));
  }

  private static Value getStatus(int status) {
    return STATUSES.get(status - CasePopulation.OPEN);
  }

  private static Value getPatientId(int id) {
    return Value.of("patient-" + (id / 6 * 3 + PATIENT_OFFSETS[id % 6]));
  }

  private static <T> T draw(List<T> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Draws one to three distinct elements. */
  private static <T> List<T> drawDistinct(List<T> choices, RandomGenerator random) {
    int count = random.nextInt(1, 4);
    List<T> drawn = new ArrayList<>(count);
    while (drawn.size() < count) {
      T choice = draw(choices, random);
      if (!drawn.contains(choice)) {
        drawn.add(choice);
      }
    }
    return drawn;
  }

  private static List<Value> listValues(int count, IntFunction<String> createText) {
    return IntStream.range(0, count)
        .<Value>mapToObj(index -> Value.of(createText.apply(index)))
        .toList();
  }
}
