# Paths are relative to this file: copy it and alerts.yml into a cluster directory or the query
# bundle, and write targets.json there with `kiroa targets`.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: kiroa
    scheme: https
    tls_config:
      ca_file: credentials/ca.crt
      cert_file: credentials/query.crt
      key_file: credentials/query.key
      server_name: node.kiroa
    file_sd_configs:
      - files: [targets.json]

  # backup-targets.json lists the --metrics-address of `kiroa backup`; see docs/backup.md.
  - job_name: kiroa-backup
    file_sd_configs:
      - files: [backup-targets.json]
