databaseChangeLog:
  - changeSet:
      id: customers
      author: test
      changes:
        - createTable:
            tableName: customer
            remarks: Who is billed
            columns:
              - column: {name: id, type: bigint, autoIncrement: true, constraints: {primaryKey: true}}
              - column: {name: name, type: varchar(20), constraints: {nullable: false}}
              - column: {name: vat_no, type: varchar(20), constraints: {unique: true}}
              - column: {name: created_at, type: timestamptz, defaultValueComputed: now()}
        - insert: {tableName: customer, columns: [column: {name: name, value: Ada}]}
        - insert: {tableName: customer, columns: [column: {name: name, value: Bo}]}
  - changeSet:
      id: invoices
      author: test
      preConditions:
        - tableExists: {tableName: customer}
      changes:
        - createTable:
            tableName: invoice
            columns:
              - column: {name: id, type: bigint, autoIncrement: true}
              - column: {name: customer_id, type: bigint, constraints: {nullable: false}}
              - column: {name: total, type: "numeric(14,2)", defaultValueNumeric: 0}
        - addPrimaryKey: {tableName: invoice, columnNames: id, constraintName: invoice_key}
        - addForeignKeyConstraint:
            constraintName: invoice_payer
            baseTableName: invoice
            baseColumnNames: customer_id
            referencedTableName: customer
            referencedColumnNames: id
        - createIndex: {tableName: invoice, indexName: invoice_customer, columns: [column: {name: customer_id}]}
        - sql: {sql: "INSERT INTO invoice (customer_id, total) SELECT id, 10 * id FROM customer"}
  - changeSet:
      id: currencies
      author: test
      preConditions:
        - foreignKeyConstraintExists: {foreignKeyTableName: invoice, foreignKeyName: invoice_payer}
        - indexExists: {tableName: invoice, indexName: invoice_customer}
      changes:
        - modifyDataType: {tableName: customer, columnName: name, newDataType: varchar(200)}
        - addColumn: {tableName: invoice, columns: [column: {name: currency, type: char(3)}]}
        - addNotNullConstraint: {tableName: invoice, columnName: currency, defaultNullValue: EUR}
  - changeSet:
      id: fails
      author: test
      changes:
        - createTable:
            tableName: leftover
            columns: [column: {name: id, type: int, constraints: {primaryKey: true}}]
        - addColumn: {tableName: invoice, columns: [column: {name: leftover, type: int}]}
        - update: {tableName: invoice, columns: [column: {name: currency, value: XXX}]}
        - sql: {sql: "INSERT INTO leftover VALUES (1), (1)"}
