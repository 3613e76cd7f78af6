package dev.firth.bench.model;

import dev.firth.bench.workload.Group;
import dev.firth.bench.workload.Import;
import dev.firth.bench.workload.Workload;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** A workload worked out into tables, writes and imports. Every process derives the same one. */
public final class Scenario {
  private final Workload workload;
  private final String namespace;
  private final double warmUpS;
  private final RateCurve curve;
  private final List<TableModel> tables = new ArrayList<>();
  private final List<ImportModel> imports = new ArrayList<>();

  public Scenario(Workload workload, String namespace, double warmUpS) {
    this.workload = workload;
    this.namespace = namespace;
    this.warmUpS = warmUpS;
    curve = new RateCurve(warmUpS, workload.seconds(), workload.bursts());
    String[] robots = Fleet.names(workload.robots());
    for (Group group : workload.streams()) {
      addGroup(Shape.of(group, Hashes.of(~workload.seed(), tables.size()), robots));
    }
    workload.imports().forEach(this::addImport);
  }

  private void addGroup(Shape shape) {
    Group group = shape.group();
    double weights =
        IntStream.rangeClosed(1, group.tables())
            .mapToDouble(rank -> Math.pow(rank, -group.tableSkew()))
            .sum();
    for (int i = 0; i < group.tables(); i++) {
      double mbPerS = group.mbPerS() * Math.pow(i + 1, -group.tableSkew()) / weights;
      addTable(group.name() + "_" + i, shape, mbPerS);
    }
  }

  private void addImport(Import spec) {
    int index = imports.size();
    TableModel like =
        tables.stream().filter(t -> t.group().name().equals(spec.like())).findFirst().orElseThrow();
    TableModel table =
        spec.into() == Import.Into.EXISTING
            ? like
            : addTable(spec.like() + "_" + index + "_history", like.shape(), 0);
    imports.add(new ImportModel(index, namespace + "-import-" + index, spec, table));
  }

  private TableModel addTable(String name, Shape shape, double mbPerS) {
    int index = tables.size();
    long seed = Hashes.of(workload.seed(), index);
    tables.add(new TableModel(index, new TableName(namespace, name), shape, seed, curve, mbPerS));
    return tables.getLast();
  }

  public Workload workload() {
    return workload;
  }

  public String namespace() {
    return namespace;
  }

  public double warmUpS() {
    return warmUpS;
  }

  /** The tables that take streams, then those that imports create. */
  public List<TableModel> tables() {
    return Collections.unmodifiableList(tables);
  }

  public List<ImportModel> imports() {
    return Collections.unmodifiableList(imports);
  }

  public List<ImportModel> importsInto(TableModel table) {
    return imports.stream().filter(load -> load.table().index() == table.index()).toList();
  }

  public TableModel busiestTable() {
    return Collections.max(tables, Comparator.comparingDouble(TableModel::bytesPerS));
  }

  /** The nominal rate of all streams together. */
  public double bytesPerS() {
    return tables.stream().mapToDouble(TableModel::bytesPerS).sum();
  }

  public double writesPerS() {
    return tables.stream().mapToDouble(TableModel::writesPerS).sum();
  }

  public double sharesPerS() {
    return tables.stream().mapToDouble(TableModel::sharesPerS).sum();
  }

  public double cellsPerS() {
    return tables.stream().mapToDouble(TableModel::cellsPerS).sum();
  }

  /** About how many user bytes the whole run writes. */
  public double totalBytes() {
    return bytesPerS() * curve.totalWork()
        + 1e6 * workload.imports().stream().mapToDouble(Import::mb).sum();
  }

  /** The robots and the gateways. */
  public int writers() {
    return workload.robots() + gateways();
  }

  /** The robots' clients, and one for each gateway. */
  public int clients() {
    return workload.connections() + gateways();
  }

  private int gateways() {
    return workload.streams().stream().mapToInt(group -> group.gateways().count()).max().orElse(0);
  }

  /** The client that a {@linkplain TableModel#writer writer} writes through. */
  public int client(int writer) {
    int gateway = writer - workload.robots();
    return gateway < 0 ? writer % workload.connections() : workload.connections() + gateway;
  }

  /** Whether a time on the run's clock falls in the timed part. */
  public boolean timed(long micros) {
    return 0 <= micros && micros < endMicros();
  }

  public long endMicros() {
    return (long) (1e6 * workload.seconds());
  }
}
