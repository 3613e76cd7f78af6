# Scrapes every node of kubernetes.yaml. Beside this file, put alerts.yaml, the nodes' ca.crt, and:
#   firth token --scope read --tables '*' --subject prometheus --life 365d > firth.token
rule_files: [alerts.yaml]
global: { scrape_interval: 10s, evaluation_interval: 10s }
scrape_configs:
  - job_name: firth
    scheme: https
    authorization: { credentials_file: firth.token }
    tls_config: { ca_file: ca.crt, server_name: firth.lake.svc }
    dns_sd_configs:
      - { names: [firth-nodes.lake.svc], type: A, port: 8471 }
