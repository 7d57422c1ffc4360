package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import jakarta.persistence.CascadeType;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.EnumType;
import jakarta.persistence.Enumerated;
import jakarta.persistence.FetchType;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.LockModeType;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.OneToMany;
import jakarta.persistence.OptimisticLockException;
import jakarta.persistence.Version;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.Savepoint;
import java.time.Instant;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.hibernate.Session;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;

/** An invoicing service on Hibernate. It leaves two invoices, which total 70. */
final class HibernateService {
  enum Status {
    DRAFT,
    PAID
  }

  @Entity(name = "Customer")
  static class Customer {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    @Column(unique = true)
    String name;

    int visits;
    LocalTime opens = LocalTime.NOON;

    @OneToMany(mappedBy = "customer", cascade = CascadeType.ALL)
    List<Invoice> invoices = new ArrayList<>();
  }

  @Entity(name = "Invoice")
  static class Invoice {
    @Id @GeneratedValue Long id;

    @ManyToOne(fetch = FetchType.LAZY)
    Customer customer;

    @Enumerated(EnumType.STRING)
    Status status = Status.DRAFT;

    @Version int version;
    BigDecimal total;
    Instant issued = Instant.EPOCH;
    float weight = 0.1f;
  }

  private HibernateService() {}

  static void run(Application app) throws Exception {
    open(app, "create").close();
    try (SessionFactory sessions = open(app, "create")) {
      Customer ada = customer("Ada", 10, 20);
      sessions.inTransaction(session -> fill(session, ada));
      List<Callable<Object>> edits =
          IntStream.range(0, 40)
              .mapToObj(turn -> Executors.callable(() -> edit(sessions, ada, turn)))
              .toList();
      try (ExecutorService writers = Executors.newFixedThreadPool(8)) {
        for (Future<Object> edit : writers.invokeAll(edits)) {
          edit.get();
        }
      }
      assertThatThrownBy(
              () -> sessions.inTransaction(session -> session.merge(ada.invoices.getFirst())))
          .isInstanceOf(OptimisticLockException.class);
    }
    open(app, "update").close();
    open(app, "validate").close();
  }

  private static void fill(Session session, Customer ada) {
    Customer bo = customer("Bo", 5);
    session.persist(ada);
    session.persist(bo);
    session.flush();
    Savepoint beforeMistake = session.doReturningWork(Connection::setSavepoint);
    session.createMutationQuery("update Invoice set total = total + 999").executeUpdate();
    session.doWork(connection -> connection.rollback(beforeMistake));
    assertThat(
            session
                .createQuery("select sum(total) from Invoice", BigDecimal.class)
                .getSingleResult())
        .isEqualByComparingTo("35");
    session.remove(bo);
  }

  private static void edit(SessionFactory sessions, Customer ada, int turn) {
    sessions.inTransaction(
        session -> {
          Invoice invoice =
              session.find(
                  Invoice.class, ada.invoices.getFirst().id, LockModeType.PESSIMISTIC_WRITE);
          invoice.total = invoice.total.add(BigDecimal.ONE);
        });
    sessions.inTransaction(session -> session.find(Customer.class, ada.id).visits = turn);
  }

  private static Customer customer(String name, int... totals) {
    Customer customer = new Customer();
    customer.name = name;
    for (int total : totals) {
      Invoice invoice = new Invoice();
      invoice.customer = customer;
      invoice.total = BigDecimal.valueOf(total);
      customer.invoices.add(invoice);
    }
    return customer;
  }

  private static SessionFactory open(Application app, String schemaAction) {
    return new Configuration()
        .addAnnotatedClasses(Customer.class, Invoice.class)
        .setProperty("hibernate.hbm2ddl.auto", schemaAction)
        .setProperty("hibernate.hbm2ddl.halt_on_error", true)
        .setJdbcUrl(app.url())
        .setCredentials(app.user(), app.password())
        .buildSessionFactory();
  }
}
