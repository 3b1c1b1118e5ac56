// The replies of console_server.cpp, and the part of Chart.js that the page uses.

type Counts = Record<string, number>;

interface RankedRows<Row> {
  rows: Row[];
  omitted_count: number;
}

interface Attacker {
  address: string;
  host?: string;
  site?: string;
  first_unix_ms: number;
  first_target: string;
  target_count: number;
}

interface Outbreak {
  service: string;
  type: string;
  code_location: string;
  is_confirmed: boolean;
  start_unix_ms: number;
  timeline: { time_ms: number; infected_count: number; protected_count: number }[];
  attackers: RankedRows<Attacker>;
}

interface Package {
  key: string;
  service: string;
  version: string;
  host_count: number;
  proved_count: number;
  not_reproduced_count: number;
  patched_count: number;
}

interface Site {
  site: string;
  counts: Counts;
}

interface Summary {
  query_unix_ms: number;
  counts: Counts;
  state_counts: Counts;
  sites: Site[];
  outbreaks: RankedRows<Outbreak>;
  packages: RankedRows<Package>;
  listeners: RankedRows<{ listener: string; host_count: number }>;
}

interface HostPage {
  host_count: number;
  page_size: number;
  rows: {
    host: string;
    site: string;
    address: string;
    category: string;
    states: string[];
    packages: string[];
    listeners: string[];
    reach_unix_ms: number;
  }[];
}

/** A heading, a function that returns the cell's content, and whether it is a number. */
type Column<Row> = [string, (row: Row) => Node | string, boolean?];

declare class Chart {
  constructor(canvas: HTMLElement, configuration: object);
  data: { datasets: { data: { x: number; y: number }[] }[] };
  update(): void;
}
